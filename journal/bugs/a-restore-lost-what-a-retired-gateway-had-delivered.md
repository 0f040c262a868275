# A restore lost what a gateway had delivered before its retirement

- **Found by** a model, as a tester.
- **How it showed.** A backup, a reading that was delivered, a crash and `grove retire`. The gateway returned with its spool and served again. After a restore of the backup the reading
  was in no result, no list and no log.
- **Cause.** A retirement was all or nothing. The restored ledger took nothing of a retired journal, a lease that was given up was never compared again, and nothing read `former-journal`.
  A gateway that returned only after the restore skipped what the lost log had answered.
- **Fix.** A retired lease is closed past all that it has sent, and is compared with every later history. The ledger reopens it as a *remnant*, up to where any other source's seat begins,
  once those have reported. A thread delivers from the copy that was put aside. Rounds wait for that if the lost log had heard the gateway return. What comes too late is listed.
- **Not built.** Keeping the journal through a retirement fails for a host that joins its successor's journal. Copying the leases into the next journal needs their day of readings in memory.
- **Left.** Copies that 0.8.0 put aside have no label, and are not read.
- **Test.** `tests/ledger/remnants_test.cpp`, and `test_what_it_delivered_between_the_backup_and_its_retirement_counts_again`.

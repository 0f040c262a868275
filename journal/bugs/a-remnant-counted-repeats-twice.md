# A retired gateway's held values counted twice after a restore

- **Found by** the site audit, as `wrong-sums`, in about one run in ten. A model traced it.
- **How it showed.** A final row had a count of 4 and sums that no readings give. Its digits fitted only one story: one sensor had two values in that round.
  Each failing run had a backup, then a retirement, and then a restore.
- **Cause.** The restore retired the gateway again, and the `RepeatBook` wrote the repeats that the backup showed, as at the end of any lease. The ledger then reopened that lease
  as a [remnant](a-restore-lost-what-a-retired-gateway-had-delivered.md), with its old seal. The gateway sent the late values that had amended those repeats, and the book wrote the same cells again.
  The same step dropped the hidden repeats, so a value that was held at the backup was not repeated further.
- **Fix.** The ledger and the book go by one rule, `SeatBook::may_revive`. While it holds, the lease's repeats stay previews. Once it fails it never holds again, and they are written.
  So the collector writes a lease's repeats once, whatever the gateway sends.
- **Not built.** Refusing a remnant's repeats in the rounds that were written. That counts nothing twice, but keeps a value that an acknowledged one had replaced.
- **Tests.** `RepeatBook.ARemnantAmendsAndProlongsTheRepeatsOfTheBackup`, and `test_a_retired_gateway_amends_and_prolongs_the_repeats_of_the_backup`, which failed each time without the fix.

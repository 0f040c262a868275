# A replica's first answers ignored a restore

- **Found by** a model, with `bench/machine_loss` (seed 11).
- **Showed as** a stream of complete rows that ended after a restore with "that event's id is not of the series that this token now reads".
- **Cause.** Reads passed once the new leader's empty entry was committed, and the ledger enters the new history only with its next one.
  In between, the backup passed for the newest state of the old history, in which series are never taken away. With full disks that lasted.
- **Fix.** No read passes before that entry, and the leader proposes it even without room. Excusing the id would have left every other
  reader of the history with the same gap: the tokens had already needed a special case for it.
- **Test.** `test_the_first_answer_after_a_restore_knows_of_it`. With full disks it failed before. With room the gap is a few
  milliseconds, and the old programs passed 9 runs of 9.

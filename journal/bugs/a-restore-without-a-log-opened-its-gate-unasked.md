# A restore that had no log to read opened its gate unasked

- **Found by** a model, by reading the code.
- **How it showed.** A gateway began and left after the backup. After a restore on an empty disk, its successor ended the wait, and rounds became final without its readings.
  A retired gateway that had run on took its successor's rounds after 20 s.
- **Cause.** A sensor's present source was taken as proof that it had had no other, and a timer as proof that there was no successor.
- **Fix.** [Only a person opens the gate](../one-gate-for-a-restore.md#a-person-ends-it).
- **Test.** `test_rounds_wait_for_a_gateway_that_came_and_left_after_the_backup`, and `Remnants.OneThatRanOnTakesNoRoundOfALateSuccessorAndLosesNoneOfItsOwn`.

# A move of replicas dated an earlier edit back

- **Found by** a model that read the fix for [unrecorded edits](one-unrecorded-edit-undated-all.md).
- **Showed as** a new tenant's token reading 20 of 20 readings from before the backup, after a restore onto new addresses. The change of hands had no record, as under 0.8.0.
- **Cause.** `grove init` records a move with round 0, and a record takes in the unrecorded edits before it.
- **Fix.** A move is recorded only if the version before it is. The tester's script then showed 0 of 24.
- **Test.** `test_a_move_of_replicas_lends_no_date_to_an_edit_without_one`

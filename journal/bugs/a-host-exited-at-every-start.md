# A host exited at every start

- **Found by** a model that tested gateways and deployments.
- **Showed as** crash loops after a bad bit in delivered history or in a small file, a crash at a change of journal, or a lack of room for `undelivered.csv` or a damaged file.
- **Cause.** Each was an error at the start, with no way on.
- **Fix.** An only copy begins past damage that precedes all it needs. `host` and `identity` have twins. The journal's id is cleared before its copy moves. A list waits for room, and a damaged file is linked if it cannot be copied.
- **Cost.** A retired gateway takes nothing until there is room for its list. A restore cannot get readings from before skipped damage.
- **Test.** `test_damage_among_delivered_readings_costs_no_other`, `test_damage_to_a_small_file_costs_nothing`, `KeepingTest.NothingIsGivenUpUntilThereIsRoomToListIt`, `test_host_faults.py`.

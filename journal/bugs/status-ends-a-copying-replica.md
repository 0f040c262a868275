# A request for the status ended a replica that was copying blocks

- **Found by** a model, as a tester, in a random record. 0.8.0 has it too.
- **How it showed.** A replica missed an edit that added sensors, and returned after the others had cut their logs. `/metrics` or `/v1/status` then wrote past a vector, and it crashed in 5 of 9 runs.
- **Cause.** Its ledger had the leader's checkpoint, while its view kept the old campus until the blocks had come. The health indexed one with the other's ids.
- **Fix.** The health has no campus while the two differ, as on an empty replica. It still tells of the replica and its copy.
- **Test.** `test_a_replica_that_missed_an_edit_gives_its_status_while_it_copies` keeps the copy from ending, and the replica stopped answering before.

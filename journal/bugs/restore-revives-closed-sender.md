# A restore brings back a binding sender's closed lease

- **Found by** a model that tested the core.
- **Shows as** a restarted sender that stands by, and no final round, until `grove retire`. Nothing is lost.
- **Cause.** Only a gateway keeps a pedigree that shows a restored lease to be over. The collector cannot tell a sender that has closed from one that
  is stopped with acknowledged readings, so it waits.
- **Why no fix is possible.** Take one backup and two futures. In one the holder closes or is retired, and ends. In the other it acknowledges readings and is then cut off or stopped.
  Only the lost log tells them apart, so the restored collector hears the same in both, also from a new sender of those sensors, which may be a twin. If it ended the lease
  by itself, it would lose acknowledged readings in the second. It takes a witness, and there is one only where a gateway has had the sensors since.
- **Considered.** The data that a restore sets aside may show the lease's end, but need not exist, and differs between replicas, whose restored logs must be equal.
  A sender that stored its closed tokens would help only if it were started again in the same place.
- **Test.** `test_a_binding_sender_that_closed_after_the_backup_can_start_again`, which is expected to fail. So is
  `test_no_round_waits_for_a_gateway_that_was_retired_after_the_backup`, where nothing that survives the restore knows of the retirement.

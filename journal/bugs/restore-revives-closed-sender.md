# A restore brings back a binding sender's closed lease

- **Found by** a model that tested the core.
- **Shows as** a restarted sender that stands by, and no final round, until `grove retire`. Nothing is lost.
- **Cause.** Only a gateway keeps a pedigree that shows a restored lease to be over. The collector cannot tell a sender that has closed from one that
  is stopped with acknowledged readings, so it waits.
- **Not tried.** A sender would have to store its closed tokens, and present them.
- **Test.** `test_a_binding_sender_that_closed_after_the_backup_can_start_again`, which is expected to fail. So is
  `test_no_round_waits_for_a_gateway_that_was_retired_after_the_backup`, where nothing that survives the restore knows of the retirement.

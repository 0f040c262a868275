# An override as the replica started did nothing, and exited with 0

**Found by** a model that tested the core, as a lead: it seemed to have stalled four runs.

**Cause.** The command leaves a file, and takes its removal for success. A starting replica removed old requests only after it had locked and read its log.

**Fix.** It removes them before it takes the lock, and the command leaves none before that.

**Test.** `test_an_override_as_the_replica_starts_is_done_or_refused`

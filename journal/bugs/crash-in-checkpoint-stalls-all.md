# A crash in a checkpoint stalled the campus

**Found by** a model that tested the core.

**How it showed.** A replica that was killed while it took a checkpoint never served again, won an election, and nothing was saved.

**Cause.** The new segment was made before the base moved, which looked like a hole in the log. And a replica that could not apply still led.

**Fix.** The base moves while there is no segment. A replica that cannot read its next committed entry does not stand, and gives up the lead.

**Test.** `test_a_replica_that_is_killed_as_it_takes_a_checkpoint_recovers`

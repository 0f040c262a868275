# An ended retention deleted results at a restart

**Found by** a model that tested the operator's tools.

**How it showed.** Replicas that waited for their peers obeyed a `retention_s` that had been removed.

**Cause.** The results store went by whichever campus it had last applied.

**Fix.** The store drops only what the replica allows, and the replica allows it only after a read has confirmed that it holds all that is committed. **Cost:** nothing is dropped without a leader.

**Test.** `test_a_replica_without_its_peers_drops_nothing`

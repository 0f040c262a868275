# A revoked stream read on

**Found by** a model that tested tokens and guards.

**How it showed.** At a replica that was cut off, a tenant's stream of history went on after the revocation.

**Cause.** A stream passed the read barrier only when it had caught up.

**Fix.** A tenant's stream passes it before it sends, if the last time is a second ago. **Cost:** such a stream ends, and is resumed, if an election
takes over a second.

**Test.** `test_a_tenants_stream_ends_at_a_replica_without_a_leader`

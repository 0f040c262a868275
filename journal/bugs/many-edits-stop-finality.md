# Many edits of a small segment stopped finality

**Found by** a model that tested the gateway.

**How it showed.** After 22 regroupings of one sensor, no round became final.

**Cause.** Each edit left a lease with its own connection, and the relay turned away the line for reports, without which no lease closes.

**Fix.** A segment has at most 13 leases connected, the oldest first. **Cost:** a late reading for one of the others needs a new connection.

**Test.** `test_many_edits_of_a_small_segment_lock_no_lease_out`

# A retry that waited for a moved sensor counted twice

**Found by** a model that tested the gateway.

**How it showed.** The retry reached the new gateway before the old one had let go, and got 204.

**Cause.** It was judged on arrival, and the old gateway's digests come only with the seat.

**Fix.** The errand calls the guard in the step that admits the batch. **Cost:** none.

**Test.** `test_a_retry_that_waits_for_a_moved_sensor_counts_once`

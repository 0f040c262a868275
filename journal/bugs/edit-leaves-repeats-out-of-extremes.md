# An edit left repeats out of min and max

**Found by** a model that tested the gateway.

**How it showed.** A removed or changed held sensor gave rows with mean 55 and max 20.

**Cause.** A leaving lease confirmed nothing, and its heir dropped retired ids.

**Fix.** At first a lease confirmed them before its goodbye, which [had a race](confirmed-repeats-meet-late-standby.md). Now [the collector does](retirement-leaves-repeats-out-of-extremes.md).

**Test.** `tests/e2e/test_holds_through_changes.py`, `test_repeats_join_the_extremes_however_their_lease_ends`

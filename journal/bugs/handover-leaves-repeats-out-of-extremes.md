# A large handover left repeats out of min and max

**Found by** a model that tested the gateway.

**How it showed.** 474 of 799 rounds had wrong extremes.

**Cause.** The bequest cut timelines without confirming their repeats.

**Fix.** As for [an edit](edit-leaves-repeats-out-of-extremes.md).

**Test.** `tests/e2e/test_holds_through_changes.py`, `test_repeats_join_the_extremes_however_their_lease_ends`

# The last gateway left repeats out of min and max

**Found by** a model that tested the gateway.

**How it showed.** Final rounds had mean 50 and max 10.

**Cause.** A leaving lease confirmed nothing.

**Fix.** As for [an edit](edit-leaves-repeats-out-of-extremes.md).

**Test.** `tests/e2e/test_holds_through_changes.py`, `test_repeats_join_the_extremes_however_their_lease_ends`

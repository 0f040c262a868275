# A pause closed held rounds

**Found by** a model that tested the gateway.

**How it showed.** After a pause longer than the lateness, about 35 of 120 acknowledged values never counted.

**Cause.** Old repeats were confirmed before the sealer had heard of the freeze.

**Fix.** The sealer hears first, and nothing is confirmed while the disk is behind.

**Test.** `tests/e2e/test_holds_through_changes.py`, `test_values_from_before_a_pause_count`

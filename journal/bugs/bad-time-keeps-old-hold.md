# A value outlived newer ones whose times were wrong

**Found by** a model that tested the inputs.

**How it showed.** After a device's clock was reset, its new values and faults were refused, and its old value counted for all of `hold_s`.

**Cause.** Of the refusals for a time only `stale` ended a hold.

**Fix.** `bad_time` and `beyond_horizon` end it as they arrive. In an array or a request they end only what stands before them. Sparkplug's history ends nothing that way.

**Test.** `test_a_value_with_a_wrong_time_ends_the_hold`

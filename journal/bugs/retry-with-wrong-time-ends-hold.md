# A retry with a wrong time ended the hold of the value behind it

**Found by** a model that tested the fix of `bad-time-keeps-old-hold`.

**How it showed.** A request with a wrong time and then a good value was sent twice, and the good value was in 10 of 26 rounds.

**Cause.** The second wrong time ended the hold, and the second good value was only a retry.

**Fix.** A wrong time ends nothing if its request or array has a later value of that sensor.

**Test.** `test_a_retry_with_a_wrong_time_spares_the_value_behind_it`

# A clock that was never set refused true times

**Found by** a model that tested the gateway.

**How it showed.** 10 of 10 lines with `precision=auto` got `refused:bad_time`.

**Cause.** A precision was plausible only within 10 years of the gateway's own clock.

**Fix.** A clock before 2020 sets no such limit. The horizon still applies.

**Test.** `test_a_clock_that_was_never_set_refuses_no_true_time`

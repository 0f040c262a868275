# `grove send` held a value past its sensor's rows with wrong times

**Found by** a model that tested the connectors.

**How it showed.** A logger's clock was reset, and its rows were `refused:bad_time`. Its last value before that counted in all later rounds.

**Cause.** [The gateway's fix](bad-time-keeps-old-hold.md) had not reached `grove send`, where such a row has no round.

**Fix.** The hold ends where the row stands in the input. If the rows must be sorted, the sensor's value before it counts only in its own round.

**Test.** `test_a_row_with_a_wrong_time_ends_its_hold`

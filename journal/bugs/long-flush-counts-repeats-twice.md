# A long flush of held values counted a sensor twice

**Found by** a model that tested the gateway.

**How it showed.** One request with 4,500 late values made 499 final rounds count the sensor twice.

**Cause.** The gateway told all the new values before it corrected an earlier run. The collector had by then settled that run and forgotten it, and added the
correction.

**Fix.** The collector keeps how far it has settled each sensor, and ignores a repeat below that. The gateway tells a backlog in order, 256 values at a time, so
no correction comes that late. **Cost:** a list at the end of the checkpoint's repeats, which is absent if empty.

**Test.** `NoRepeatIsAddedToOneThatWasWrittenEarly`, `ALongFlushChangesNoRepeatThatTheCollectorHasHadToSettle`

**Open.** Repeats that were settled early stand, and a late value for them gets no success. Three ways out were weighed, and none was built. To refuse new values at the limit
would silence a busy sensor for most of a long lateness. To withhold its newer repeats would empty its live results for as long, and keep every value in memory.
A higher limit only moves the fault. A fix needs a correction that the store can take back, extremes included.

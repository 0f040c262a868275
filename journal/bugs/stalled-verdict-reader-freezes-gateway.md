# A stalled reader of verdicts froze the gateway

**Found by** a model that tested limits and permissions.

**How it showed.** Once the pipe was full, writes got no answer and SIGTERM did nothing.

**Cause.** A blocking write under the intake's lock.

**Fix.** `LinePrinter` waits 2 s for a reader that has kept up, then keeps 8 MiB for it and drops the rest. A thread was not used, since a crash would
then lose lines that used to be printed.

**Cost.** A reader that is 8 MiB behind loses lines.

**Test.** `test_a_gateway_outlasts_a_reader_of_verdicts_that_stalls`.

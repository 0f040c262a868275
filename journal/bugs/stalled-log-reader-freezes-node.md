# A stalled reader of the log froze a gateway

**Found by** the model that fixed the same for verdicts.

**How it showed.** With a full pipe on standard error, the gateway took no write.

**Cause.** The log was written with blocking calls, also under the intake's lock. Replicas and relays did the same.

**Fix.** All log through the printer that verdicts use. Two printers on one pipe take turns.

**Cost.** A reader that is 8 MiB behind loses lines, and is told how many.

**Test.** `test_a_gateway_outlasts_a_reader_of_its_log_that_stalls`, `test_a_node_outlasts_a_reader_of_its_log_that_stalls`

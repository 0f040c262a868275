# An unread answer passed for read

**Found by** a model that tested the gateway.

**How it showed.** A writer gave up soon after an answer that it had not read, and 10 of 10 retries counted twice. So did a retry beside a connection that was
left open.

**Cause.** A reset within 250 ms, or a connection that merely stood, was taken for a sign that the answer was read.

**Fix.** Only an orderly close, a next request or a look into a local socket shows that. A proxy that reads an answer and loses it still looks like a writer
with a steady value: see [the decision](../untimed-retries.md). **Cost:** a writer that resets its connections gets 400 for a steady untimed value.

**Test.** `test_a_retry_counts_once_if_the_answer_lay_unread_only_briefly`, `test_a_writer_elsewhere_that_leaves_its_answer_unread_counts_once`,
`test_a_retry_beside_an_open_connection_counts_once`

# A row that was `overloaded` was saved when a restart offered it again

**Found by** a model that tested the connectors.

**How it showed.** A sender's buffer filled in an outage, and the sender ended before that did. Its restart offered all rows again, and the refused ones
were `saved`. The manual said that they would be `late`.

**Cause.** The refusals had never reached the collector, so the rounds were still open. Both verdicts are true, and the row counts once.

**Fix.** A feed writes each such round to its record in `DIR/senders/` before it tells of the refusal. A restart declines those rounds again, as `late`.

**Cost.** A write for each refused round and segment, which a Python sender waits for. A reading that could still count is thrown away.

**Since then** the record [outlasts a power cut](../refusals-and-power-cuts.md).

**Test.** `test_a_refusal_stands_though_the_collector_never_heard_of_it`

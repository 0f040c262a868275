# A row that was `overloaded` was saved when a restart offered it again

**Found by** a model that tested the connectors.

**How it showed.** A sender's buffer filled in an outage, and the sender ended before that did. Its restart offered all rows again, and the refused ones
were `saved`. The manual said that they would be `late`.

**Cause.** The refusals had never reached the collector, so the rounds were still open. Both verdicts are true, and the row counts once.

**Fix.** None in the code: the manual now says what happens. To refuse such a row, each refusal would have to be synced to disk before it is told, and
a reading that can still count would be thrown away.

**Test.** None.

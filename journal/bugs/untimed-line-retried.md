# An untimed line that is retried counts twice

**Found by** a model that tested the connectors, as a lead: the manual called retries harmless.

**How it showed.** `x value=21`, posted again two rounds later, counts in both rounds.

**Cause.** A line without a timestamp goes to the round of its arrival, and a write has no id. A sensor that reads 21 twice sends the same bytes as a writer that
lost its answer, and the gateway cannot know whether an answer arrived.

**Fix.** None is possible while untimed lines count. The manual now says that only retries with timestamps are harmless.

**Test.** `test_an_untimed_line_that_is_retried_counts_once`, expected to fail.

**Later.** Part of what this entry leaves open could be decided after all. See `../copies-and-doubts.md`.

# Late readings from before an edit brought all replicas to a crawl

**Found by** a model that tested the core.

**How it showed.** 24,000 sensors flushed their last minute just after an edit of their metric's range. Of 1.44 million readings, 298,000 were delivered
in 61 s, against all in 1 s without the edit. A bystander waited 6 s, and leaders lost their elections.

**Cause.** Each such reading adds a range to the rounds in which its new id stands in for the old one. After every entry that did so, the thread of the
consensus copied all ranges and added them up again.

**Fix.** A timeline shares the ranges of unchanged sensors with the one before it, and the first reader that needs their sums makes them. The same flush
is delivered in 2 s. No result and no format changes.

**Cost.** A query of those rounds pays for the sums once after each change. The ranges still stay for good, at 16 bytes a reading in the ledger, and as much in the timeline.

**Test.** `LateReadingsAfterAnEdit.*`. The one on cost fails if the sums are made for each timeline.

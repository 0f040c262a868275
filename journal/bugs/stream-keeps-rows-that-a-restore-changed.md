# A stream kept rows that a restore had changed, or missed some

**Found by** a model that tested restores.

**How it showed.** A follower had a mean of 1 for a final round whose mean was now 2, and went on. After 16 undone edits, a stream of complete rows missed a new series' first 20 rows.

**Cause.** An id had no trace of what was sent, and no replica knew where a history had been left.

**Fix.** The collector keeps a fork for each history. A position has digests of the rows sent, and the stream ends if the restored rows differ.

| option | verdict |
| --- | --- |
| Send all again from the fork | Not built. Whoever adds up a stream would count twice. |
| End at every restore | Not built. With gateways most restores change nothing, and streams are documented to go on. |
| Digests in each client | Not built. The same logic would be in two languages, and a stored position would lack it. |
| Digests in the position | Chosen. Ids of final rounds stay plain numbers, so the position is a field of its own. |

A model then found that a check which began before a change of tags ended a stream for no reason. A stretch now starts at each of the last 16 such changes.

**Cost:** about 150 bytes an event, and after a restore one more read of up to four times the rounds since the backup. A reader that resumes from a plain round, as on `/v1/sums`, looks like a new one.

**Test.** `test_streams_through_restores.py`, `StreamRecord.*`, `BeginsAnotherSeriesAtTheStartAfterMoreEditsThanItMarks`

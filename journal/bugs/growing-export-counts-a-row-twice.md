# A growing export counted a row twice

**Found by** a model, as a tester.

**How it showed.** A logger's times lay just before the minutes. Ten rows got no leeway, and the same rows among thirty did, so the tenth also counted in the next round.

**Cause.** A row's round depended on the rest of the input.

**Fix.** `PastLeeways` keeps, in the sender's directory, which leeway each sensor's times have had. It is synced before rows go out, and later runs follow it.

**Another directory** has no such record, and the row counted twice again. Take an early row whose own round is closed, and whose next is open. Either the last run
had a leeway and ended with the row before, or it had none and ended with this row. The collector keeps only sums, so both give the same grant. The row is therefore refused,
unless this directory closed that round: its record now has those rounds too. Rows of a segment that attaches late are taken back from the queue.
`--leeway` is taken at its word, or a logger that is sent from a new container each day would lose a row a day with no remedy.

That first refused each early row of a slow logger beside a live sensor, since a grant does not tell a final round from a reported one. So a directory that has sent the sensor
doubts a row only if its input has an earlier one that is new to it.

**A killed run's** record reaches ahead of what it sent, which gave its leeway to later times. The next run's grant fences it, so the record is cut back to the closed rounds.

**Cost.** A later `--leeway` does not move times that were sent. A change of directory can cost each sensor one row, which is refused.

**Left.** The rounds that a killed run has recorded reach ahead too. If another directory ends among them before this one runs again, its last row is not doubted. Nor is it if it is the only row that the other has added.

**Not chosen.** Only "always" and "never" give a round by the time alone, and both were bugs. To go by the earlier rows alone fails for an export that also drops its oldest rows.

**Test.** `test_send_again.py`

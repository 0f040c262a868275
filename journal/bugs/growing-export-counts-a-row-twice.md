# A growing export counted a row twice

**Found by** a model, as a tester.

**How it showed.** A logger's times lay just before the minutes. Ten rows got no leeway, and the same rows among thirty did, so the tenth also counted in the next round.

**Cause.** A row's round depended on the rest of the input.

**Fix.** `PastLeeways` keeps, in the sender's directory, which leeway each sensor's times have had. It is synced before rows go out, and later runs follow it.

**Another directory** has no such record, and the row counted twice again. Take an early row whose own round is closed, and whose next is open. Either the last run
had a leeway and ended with the row before, or it had none and ended with this row. The collector keeps only sums, so both give the same grant. The row is therefore refused,
unless this directory closed that round: its record now has those rounds too. Rows of a segment that attaches late are taken back from the queue.
`--leeway` is taken at its word, or a logger that is sent from a new container each day would lose a row a day with no remedy.

That first refused each early row of a slow logger beside a live sensor, since a grant does not tell a final round from a reported one. The next rule doubted a row only if
its input had an earlier one that was new. Then a row counted twice where the other directory had added only that row, or the exports overlapped by one. No rule of the sender alone
can do both, since the grants are the same.

**So the collector says** how far earlier leases had passed the sensors, and where the last of them began. It knows both when it makes the lease, and keeps them in memory.
They travel as two stints before the lease's start, where no verdict goes by stints, so released senders need no new version. Without them, the row is refused.

**A killed run's** record reaches ahead of what it sent, which gave its leeway to later times. The next run's grant fences it, so the record is cut back to the closed rounds.

Its closed rounds reached ahead too, and covered those of another directory. Now they are only those that the collector has settled, written once after the first.
If the last lease began among them, it was this directory's, and so are all its rounds. To record each settled round would take a sync for each.

**Cost.** A later `--leeway` does not move times that were sent. One early row of each sensor can be refused after a change of directory or of the kind of source,
after a run that was killed before its first verdict, and if the leader is replaced by one that has just loaded a checkpoint while a run attaches.

**Not chosen.** Only "always" and "never" give a round by the time alone, and both were bugs. To go by the earlier rows alone fails for an export that also drops its oldest rows.

**Test.** `test_send_again.py`

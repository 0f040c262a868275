# A replica that had kept only its term began a second log

**Found by** reading the restart rule against "their replicas save nothing until the restore", and then on real processes.

**How it showed.** A cleanup removed the `*.log` files of three stopped replicas. They came back with a leader and no results, and asked for no restore.
So did one such replica beside two new machines, or a replacement that had learnt the term and no entry when the other two disks were lost.
The restore would have discarded all that this log saved.

**Cause.** Empty replicas began a log if any had a term above 0, and the state file outlives the log.

**Fix.** A replica that finds its whole synced log gone forgets its term, as an empty disk does. A raised term begins a log only if most replicas have a term,
which holds for every founding that got as far as a vote.

**What failed.** The first fix let no raised term begin a log. Seed 1037 of the simulator then stalled for good: all replicas crashed between the first vote and the first entry.
Saving the term only with the first entry has the same window, since entries are synced later.

**What that left.** Most replicas that lost their logs and `synced`, and kept `state`, looked like an interrupted founding. And a power cut that left the first entry
on only some replicas looked like a lost disk. Both came from guessing, by terms, whether an empty log was a loss.

**Second fix.** The disk says so. The file `founding` is made when all replicas prove empty in the operator's term, and goes between the first entry's sync and its
confirmation. The rule about most replicas' terms went, and so did the restart rule's special case for a founding.

| rejected | why |
| --- | --- |
| A mark that says "has had a log" | Losing it with the log is the very fault. |
| A bit in `state`, cleared before the first append | A power cut before that entry's sync stalls again. |
| Letting the operator's term alone make a founder | `grove bootstrap` on one replaced replica would let it vouch for an old disk. |

Restores and overrides now begin at a history's second term, since logs that were lost before the next election would have been founded anew.

**What cannot be decided.** One replica stops between the operator's order and the first vote, and returns only once all the others have lost their whole disks.
Those are the same files as in a founding that was interrupted then.

**Tests.** `test_a_replica_that_has_lost_only_its_log_files_founds_nothing`, `StartNoNewLogFromAReplacementThatHasLearntOnlyTheTerm`, `AFounding.*`.
Both of the last failed first, the power cuts at seed 1.

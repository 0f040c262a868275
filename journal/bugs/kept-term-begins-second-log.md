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

**What stays.** Most replicas lose their logs and their files `synced`, and keep their files `state`. That looks like an interrupted founding.
As before, a power cut that leaves the first entry on only some replicas needs the override that the status names.

**Tests.** `test_a_replica_that_has_lost_only_its_log_files_founds_nothing`, `StartNoNewLogFromAReplacementThatHasLearntOnlyTheTerm`, `GoesOnAfterAPowerCutBeforeItsFirstEntry`

# Slow disks elected nobody

**Found by** a model that tested the replicas' disks.

**How it showed.** With syncs of 1 s, about 60 terms passed in 85 s after a restart of the leader, and nothing was saved.

**Cause.** A vote needs two syncs in a row, and a candidate gave up after 1.8 s at most. A sync of 2 s also outlasts the connection, and the request
went once. And the leader synced `state` in its event loop at each cut of the log, which began elections.

**Fix.** Terms that elect nobody double the timeout. Pre-votes do not, or a replica that was cut off would be slow to stand. A candidate repeats its
request, and the cut syncs in the background. **Cost:** after several failed terms the next election comes later.

**Test.** `SlowDisks.ElectALeader`

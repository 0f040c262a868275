# A replica that was replaying its log won an election

**Found by** a model that tested the core, as a lead from reading the code.

**How it showed.** In simulated time, nothing was saved until its replay ended, though the other replica was ready. It was not shown on real processes.

**Cause.** Only the log's length decided an election, and a leader must apply all of its log before it works.

**Fix.** It stands last. If it wins all the same, having the longer log, it brings the others up to date and steps down, after 3 s at the earliest.
Stepping down after 3 s regardless was tried: it kept interrupting the only replica that could feed the others.

**Cost.** While all replicas replay, they elect again every few seconds.

**Test.** `DoNotElectOneThatIsStillReplaying`, `TakeTheLeadFromOneThatIsReplayingOnceTheyHaveItsEntries`. `GoOnAfterAllHaveReplayed` and
`ElectTheOnlyOneThatIsUpToDateThoughItReplays` show that the rule blocks no election.

# A late override began no history

**Found by** a model that tested the replicas' disks.

**How it showed.** After `grove override` a revoked token read again, and 31 of 136 readings that a gateway still had were missing from final rounds.

**Cause.** Only a replica that had yet to be vouched for used the override's term. One that was merely behind its floor lowered that in the old
history.

**Fix.** Whichever survey uses the waiver raises the term, and the replica vouches only from then on. Two more ways to the same end are closed: a
clock behind the last history's name, and a crash of the lone replica's override between its cut and its term. **Cost:** none.

**Test.** `FailingDisks.AnOverrideAfterTheVouchingBeginsAHistory`, `FailingDisks.AnOverrideBeginsAHistoryThoughTheClockIsBehindTheLast`

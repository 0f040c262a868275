# A standby ended a lease that a restore had brought back

**Found by** the gateway simulator, as seed 63347 of 70e83b3, and traced by a model.

**How it showed.** Readings that a gateway had acknowledged got `refused:fenced` after a restore, and were in no result.

**Cause.** An edit had given the lease's sensors new ids. A standby asked for those, heard that they were free, and showed that as proof that the
lease of their former ids was over. The answer guarded against this with an incarnation below that lease's, but proofs are compared by history first.
After a restore any incarnation was therefore enough. The guard also left out a lease that was left to an heir.

**Fix.** While such a lease stands, the answer has incarnation 0, which proves nothing in any history.

**Cost.** That answer no longer proves that earlier leases of those sensors are over either. If a restore brings one of them back and no other gateway knows of it,
rounds wait for `grove retire`.

**Tests.** `RestoreTest.NorDoesThatItWasFreeInALaterHistory` and `RestoreTest.NorDoesItEndALeaseThatIsLeftToAnHeir`

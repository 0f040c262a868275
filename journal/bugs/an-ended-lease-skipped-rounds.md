# A lease that had been ended again skipped rounds

**Found by** the gateway simulator, as seed 308360 of 6dab783, and traced by a model.

**How it showed.** After a restore a round became final while a successor could still have filled it.

**Cause.** A successor had ended a retired gateway's lease again, which stays in force until it is taken over. The retired gateway then resumed it, and the ledger
heeded its skips.

**Fix.** Such a lease skips nothing.

**Test.** `RestoreTest.ALeaseThatHasBeenEndedAgainSkipsNoRound`

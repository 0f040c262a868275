# A lease that was just forgotten said `saved`

**Found by** a model, as a tester.

**How it showed.** A job that ran again after two days heard `saved` for 20 readings that were in no result.

**Cause.** Its own request's entry forgot the lease after the grant was made, so the answer named no earlier run.

**Fix.** Such an answer gives all passed rounds to an unknown run.

**Cost.** None.

**Test.** `LeaderWithRetentionTest.ALeaseThatARequestsOwnEntryForgetsGivesNoRoundToThatRun`

# A wrong clock made a gateway forget the day

- **Found by** a model that tested gateways and deployments.
- **Showed as** 447,500 of 874,000 readings missing after a restore, after 5 s of a clock that was two days ahead.
- **Cause.** Snapshots aged by the wall clock.
- **Fix.** Their times go on from the last snapshot's by the steady clock. The stored layout is the same.
- **Cost.** Time without a primary does not count, so records may stay for over a day, within the 256 MB.
- **Test.** `KeepingTest.OnlyTimeThatHasPassedMakesRecordsOld`.

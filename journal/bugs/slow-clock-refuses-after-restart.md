# A slow gateway refused true times after a restart

**Found by** a model that tested the gateway.

**How it showed.** 20 of 20 readings got `refused:beyond_horizon` in an outage.

**Cause.** The spool kept a clock's lead, but not its lag.

**Fix.** It keeps the lag, which widens the horizon until the collector is heard. Nothing is sent or sealed by it, since the clock may have been put right.

**Test.** `SealerTest.AClockThatWasBehindTakesTrueTimesAfterARestartButSendsNothingEarly`

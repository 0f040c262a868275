# A handover after a glitch of the clocks closed a day

- **Found by** a model, as a tester.
- **How it showed.** 86,375 s of rounds became final.
- **Cause.** A gateway with most sensors passed for a replay.
- **Fix.** A gateway's rounds ahead of the settled clock are always in doubt.
- **Cost.** After a true leap, its readings are not the newest until the clock has settled.
- **Test.** `PresentTest.AGatewayWithMostSensorsVouchesForNoLeap`

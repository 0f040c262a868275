# A leaving gateway stopped finality

- **Found by** a model that tested gateways and deployments.
- **Showed as** an exit with 0, after which no round became final.
- **Cause.** 30 s of silence passed for an answer to its last report.
- **Fix.** It leaves only once each of its segments has answered.
- **Cost.** It stays for as long as a relay is down.
- **Test.** `KeepingTest.AHostLeavesOnlyOnceItsLastReportIsAnswered`.

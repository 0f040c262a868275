# An old disk overruled the true member after a restore

- **Found by** a model, as a tester.
- **How it showed.** 20 of 20 readings were in no result and no file.
- **Cause.** A leader's first answer could be made before the ledger had entered the new history.
- **Fix.** The leader begins the history before it answers, with the rosters of the replaced log. Without those, it confirms no roster of a restarted host.
- **Cost.** That of [the gate](../one-gate-for-a-restore.md).
- **Test.** `GateTest.OnlyAPersonVouchesForAGatewayThatWasAwayAndForItsRoster`

# A restore let a retired gateway take its successor's rounds

- **Found by** a model, as a tester.
- **How it showed.** 41 of 41 of the successor's saved readings were lost.
- **Cause.** Only the lost log and the memory of the successor had the retirement.
- **Fix.** The restore carries it over. If it cannot, a restarted gateway delivers nothing until a person has spoken. See [the gate](../one-gate-for-a-restore.md).
- **Cost.** That of the gate.
- **Test.** `GateTest.AGatewayThatWasAwayTakesNoRoundsOfASuccessorThatIsLate`

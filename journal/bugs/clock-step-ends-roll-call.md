# A step of the clocks ended the roll call

- **Found by** a model, as a tester.
- **How it showed.** Replicas were corrected by 40 s, and 20 of 20 readings of a gateway that was back after 15 s were lost.
- **Cause.** The 30 s went by the wall clock.
- **Fix.** The end of the roll call gives up no gateway any more. See [the gate](../one-gate-for-a-restore.md).
- **Cost.** That of the gate.
- **Test.** `GateTest.NoTimerGivesUpAGatewayThatBeganAfterTheBackup`

# A restore forgot a gateway that began after the backup

- **Found by** a model, as a tester.
- **How it showed.** It returned after 50 s, and 41 of 41 acknowledged readings were in no final round.
- **Cause.** Only a timer of 30 s waited for it.
- **Fix.** Rounds wait for each journal of the replaced log, or else for each sensor. See [the gate](../one-gate-for-a-restore.md).
- **Cost.** A step for the operator if no log can be read.
- **Test.** `GateTest.NoTimerGivesUpAGatewayThatBeganAfterTheBackup`

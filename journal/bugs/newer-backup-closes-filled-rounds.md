# A newer backup closed rounds that a new gateway had filled

- **Found by** a model, as a tester.
- **How it showed.** By reading: on new machines nothing could refuse that backup.
- **Cause.** After the first restore, a new gateway got rounds that had been final.
- **Fix.** A new seat begins after the replaced log's final round, or else after the time of the restore.
- **Cost.** A new gateway refuses older readings as late.
- **Test.** `GateTest.ANewGatewayGetsNoRoundThatANewerBackupMayHaveAsFinal`

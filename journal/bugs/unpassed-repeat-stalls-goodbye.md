# A report in an unpassed row stalled a goodbye

- **Found by** the gateway simulator (seed 6365 of 76c792b). It was not shown on real processes.
- **Showed as** a gateway that never left after a restore.
- **Cause.** A report can replace a repeat only once its row is passed. The restore had taken that row back, and a lease that leaves passes no empty row.
- **Fix.** Held values ask for the row that they are waiting to amend.
- **Test.** `HoldKeeperTest.ARowIsPassedIfAReportWaitsToAmendIt`, which failed before.

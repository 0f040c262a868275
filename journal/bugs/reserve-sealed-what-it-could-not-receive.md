# A reserve sealed rounds whose readings it could not receive

- **Found by** a model that tested gateways and deployments.
- **Showed as** over half of a backlog refused as late after the named machine's outage, in three ways. With one copy none was.
- **Cause.** It gave up after `outage_s`. Its empty rows passed for service when the host came back. The plan took a loopback `--influx`, or a broker at the host's own address, for an input that works anywhere.
- **Fix.** A reserve that lacks inputs never seals by the clock, and one with none passes no empty rows. The plan names both ties.
- **Cost.** The campus's rounds stay provisional for as long as that machine is away.
- **Test.** `ReserveTest.OneThatLacksInputsNeverSealsByTheClock`, `GatewayPlanTest.AReserveKeepsRoundsOpenForSendersThatCannotReachIt`.

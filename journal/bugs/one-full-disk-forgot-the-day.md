# A standby's full disk made the primary forget the day

- **Found by** a model that tested gateways and deployments.
- **Showed as** half of 877,000 readings missing after a restore, because the standby's disk had been full for 5 s.
- **Cause.** Any member's lack of room set the kept bytes to 0 at once.
- **Fix.** `Shortage` frees records only when no host has had room for 20 s and the collector answers, and then by halves.
- **Cost.** Senders wait 20 s longer at a full disk, and for the uplink if that is out. A standby with a smaller disk stays a spare until the primary forgets.
- **Test.** `KeepingTest.ADiskThatIsFullForSecondsCostsNothing`.

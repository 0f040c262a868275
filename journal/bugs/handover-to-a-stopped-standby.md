# A gateway handed over to a standby that had stopped

- **Found by** a model that tested gateways and deployments.
- **Showed as** an exit with 0, after which no round became final. It was also the race in `test_no_round_waits_for_a_stopped_standby_that_the_campus_has_dropped`, by reading: that test sends SIGUSR1 about 2 s after the standby's stop.
- **Cause.** Within 2 s of its partner's going, a leaving primary gave it the roster unasked.
- **Fix.** That rule is gone. With no host that answers and has inputs, a primary delivers, seals and ends its seats.
- **Cost.** A standby that is away for over 2 s during a handover no longer inherits open rounds, holds and births.
- **Test.** `test_stopped_standby.py`, `ReserveTest.AHostEndsItsSeatsBeforeItLeavesTheJournalToOneWithNoInputs`.

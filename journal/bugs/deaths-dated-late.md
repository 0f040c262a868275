# Four kinds of death were dated too late

**Found by** a model, as a tester.

**How it showed.** A dead device's value stood in final rounds: through a gateway's absence, until a Sparkplug gap was seen, and behind the timeouts of other units on a cut Modbus bus.

**Cause.** A queued will counted from its arrival. So did a gap, if the metric was stamped after its payload. A Modbus poll that waited for its turn forgot when it was due.
A subscribed BACnet point stood for its whole `bacnet_poll_s`, though it was polled every 10 s.

**Fix.** Each dates from the last moment at which the value was known to be true, or the first poll that was missed.
**Cost:** a device that dies late in an absence loses its repeats from the start of that, or from its last timed value.

**Test.** `test_queued_deaths.py`, `UnitsOnACutBusDieAtTheirFirstMissedPoll`, `ASubscribedValueEndsAtAnAbsenceOrTenSecondsAfterItsPoll`

**Then.** A model that tested this found that the end, 1 µs after the last stamp, voided a later value with that stamp. It now has that very stamp.
A will that is queued at one of two bridged brokers also takes back repeats that the other has watched. Marking such an end as one for a lost session did not mend that, and was undone.

[The start of an absence](absences-dated-wrongly.md) was often wrong too.

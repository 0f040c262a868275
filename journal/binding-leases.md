# Binding leases, seals and wrong clocks

**Problem.** A gateway answered 204 or PUBACK from its spool, and the collector closed rounds without knowing. After a building's
outage of 120 s, 22 of 24 acknowledged readings ended as `refused:late`. The audit of 0.2.0 lost 35,764 acknowledged readings in one run.

| option | why not |
| --- | --- |
| acknowledge only after `saved` | Devices and brokers would have to buffer an outage, and most cannot. |
| a longer grace | It moves the loss, and delays every campus with a dead source. |
| reopen final rounds | A final result must never change. |
| a lease that only its holder or the operator ends | Chosen. Rounds stay provisional, so [provisional results](provisional-results.md) had to be as useful as final ones. |

Only the last was built. [gateway-sealing.md](gateway-sealing.md) has the gateway's side and its figures.

**Late readings** could have been partials with cells tracked in the ledger, which is a bit for each sensor and open round: 288
million for five minutes of 24,000 sensors. The holder already knows its filled cells, so it numbers its late readings and the ledger keeps one
counter. Supplements go up the control tree, unmerged.

**What went wrong.**

- A goodbye sealed its rounds, so each edit and handover refused late readings that were in time. The audit found it. A goodbye now bequeaths the open rounds.
- A request can outlive its source. A standby that had said goodbye, or a source that had been refused as `held`, could still take a lease
  with a delayed copy of its Hello. The simulators found each (5 of 6,000 seeds, and 1 of 1,000). The ledger now remembers both.

## Wrong clocks

Finality used to leap to the highest round once nobody was awaited, so one source a year ahead closed a year. The leader's clock cannot
be the limit, since replays run faster than it. A round is now credible if it is within a grace of the clock or of another credible round,
or if most sensors in service have reached it. Other readings are saved, and wait.

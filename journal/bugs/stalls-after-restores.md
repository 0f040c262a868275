# Stalls after restores, and refusals that stay

A model traced [the seven open seeds](late-seats-after-restores.md#open-stalls) of the gateway's simulator. None of them loses a reading. Three more turned up meanwhile.

## Mended

| seed | cause | fix and test |
| --- | --- | --- |
| 2000014112, and the new 2000100276 | `grove retire` refused for ever. A gateway that had once asked for the segment, and served others, passed for one whose copy had to be kept. | A journal that has given the segment up, and holds rounds elsewhere, is not meant there. `RetirementTest.AGatewayThatHasGivenTheSegmentUp…` |
| 2000033961 | The lost journal had no lease in the segment, and its successor had all the sensors. No sensor was left to name it by, so the command did nothing. | The successor's sensors name it, which costs the successor nothing. `LifeCheck.SoIsOneThatHasNoLease` |
| 2000007479, 2000034117 | Only spares were left of a journal, and the simulated operator never ran `grove retire`. | The operator now does. Grove was right to wait. |
| 2003009580, which is new | A simulated host took over with a campus that lacked one of its journal's segments, and kept a link without a name for good. | It makes that link once it has the segment. The real process makes its links anew at an edit. |
| 6477, which is new | A journal's hosts had all put their copies aside. One joined it again as an empty spare, which made it unsure. That passed for a live copy, so the couriers were dismissed for good, and only a retirement could have ended the wait, with a loss. | A courier waits while its journal is unsure. `JournalsTest.NorIsItDismissed…` |

## Open

Any change of a message gives a seed another story, so a pinned seed would soon pass by chance. Scripted tests with `KnownIssue` in their names pin these instead, and fail once the behaviour changes.

| seed | cause | why it stays |
| --- | --- | --- |
| 2000015968 | A gateway that a person had given up as unheard reports late, and a binding sender now has one of its sensors. Rounds wait until that sender leaves, or until `grove retire --gateway`. | The ledger cannot tell that sender from one that the backup brought back, which must be awaited. It would need each sender's history in its lease. |
| 24267, 2000084189 | A journal holds no rounds, and the copies that are left are behind the log's serial. One host refuses its spool. Two hosts each expect the other to know more, and wait. | It [has since ended](../a-site-goes-on-by-itself.md): the host, which can tell, begins a new journal. |

## Seeds that were run, and three that are not traced to the end

| code | seeds | failures |
| --- | --- | --- |
| the first fixes, up to 31656c66 | about 45,000 | The overlapping remnant, the added sensor's `expected`, three stalls, and several in which the simulator had not waited for previews. All are mended. |
| 33a6c7d0 and the two commits after it | about 65,000 | The remnant's early readings, which are mended, and 2007025409 and 7038809 below. |
| c4725592 | 95,000 | 8074943 |

These are read from their stories only, and no test pins them.

- **8074943 of c4725592 lacks an acknowledged reading.** A person had retired its gateway, which came back and gave the reading up as `refused:retired`. A restore then undid the retirement, and the reading was not sent again.
  It lies in the last round of the seat. `SeatKeeper::close_retired` ends the seat after the repeats that were sent, but the rows at the last that was passed, which may be a round earlier. That is the likely cause.
  The reading was stamped four rounds early, and the story also shows a later `refused:duplicate` for its round, which that guess does not explain. It has [since been traced](retired-journal-served-again.md), and the guess was wrong.
- **7038809 of the code before that** ends with "this spool is older", though no disk went back. It is probably a courier whose copy is behind the one that has delivered.
- **2007025409 of the same code** looks like 2000015968: a retired gateway reports late, and a binding sender has one of its sensors.

## Writes in a merger

The gateway that stands by asks about another's sensors once a second, and refused writes by its last answer. A write that has only such sensors now waits for the next answer, for 2 s at most.
`test_writes_in_a_merger.py` failed without that. A write that also has the gateway's own sensors does not wait: where a neighbour keeps its sensors for good, each such write would take a second.
[It now does](retired-journal-served-again.md#a-mergers-mixed-write), and costs one round trip.

## Three refusals that stay

Each tells its sender the truth, and has a strict expected failure.

- **A retry after a newer write.** Ending it means to hold finality for 3 minutes after every 503 that is never retried. It concerns only a lateness that is shorter than the writer's back-off.
- **An upload that ended before the others.** Ending it leaves the last rounds of the last upload provisional, with nothing to tell the last upload from one that others will follow.
- **`grove send -` after an edit of bands.** The sensors have new ids. The stream would need a second client for the new campus, and would have to send again the rows that were on their way. That was not built.

They [have since ended](three-refusals.md).

## Stalls that later seeds showed

None loses a reading. Together they end about 1 run in 15,000.

| seed | cause | why it stays |
| --- | --- | --- |
| 401735 of 7f2d10e4, and probably 300887 of 61e89058 | A host is given a journal just before a restore, through a segment without sensors, and restarts. That journal is unsure, and no sensor names it, so no person can vouch for it. Any edit ends the wait. | I let `grove retire --unheard` end it, and the seed passed. But a lost edit may have given that segment sensors, and the wait is then what protects their readings. So I took it back. A `KnownIssue` test pins it. |
| 2000311371 of 61e89058 | A leaving gateway waits for `grove retire --unheard`, while the simulated operator repeats a retirement that is refused. | From its story it is the operator's fault. It is not traced further. |
| 12061 of another branch | After a restore, a leaving member waits for a partner that has left as a spare. | It is read from its story only. |
| 2020008013 of 48c9e276 | After a restore, a member that is told to leave never exits, since its partner has gone. Its journal holds no rounds, so nothing else waits. | It is read from its story only. |

Seed 7038809 is probably the simulator's own: a real courier whose copy is behind logs that and ends, where the simulated one ends the run.

# Gateway seeds 200001 to 300000

About 40 of these failed, and a model has traced them. They fail at 5c0d667c. None was tried on real processes.
`grove-sim-gateway SEED 1` tells a story. [Earlier ranges](bugs/gateway-seeds-that-fail.md) have their own page.

| seeds | breach | who is wrong | state |
| --- | --- | --- | --- |
| 216630, 273395, 227284 | A complete row changes, or is so no longer. | Grove | [Fixed](bugs/rows-pass-a-seat-after-a-restore.md). |
| 200053, 200640, 200735, 201449 and 16 more | There are never two copies. | Grove | [Fixed](bugs/hosts-stayed-in-two-journals.md). |
| 208055, 236950, 237650, 245115, 253560, 255120, 256245, 287667 | Other stalls. | Grove | Fixed with them. |
| 292641 | A lost gateway cannot be retired. | Grove | Open. |
| 248993, 249115, 217101, 285260, 221778, 286718 | See below. | the simulator | Mended. |
| 253423, 280221 | A reading is missing. | [the simulator](bugs/simulator-missed-a-last-answer.md) | Mended. |

## A lost successor

In 292641 a sensor went from one gateway to another within its segment, and the second was lost. The first still had its ended lease open, for a lateness of a day.
`SeatBook::accounts_for` takes only a sensor's first holder to be meant, since a successor whose rows wait gives no sign of life. So `grove retire` sees only the live gateway, and refuses.
No fix was made. The same function picks what a retirement ends in the log, so adding the successor there could give up a healthy one's readings.
`RetirementTest.KnownIssueALostSuccessorIsNotRetiredWhileItsPredecessorTakesLateReadings` has it.

## The simulator's faults

| seed | fault | now |
| --- | --- | --- |
| 248993 | A rival sender's reading of round 2 was acknowledged when rounds 3 and 4 were final. The doubt about its repeats began at round 5. | It begins at the reading's round. |
| 249115 | A will that came during a freeze of 4 s was dated exactly, though [it ends the hold where that absence began](../docs/mqtt.md#wills). | A freeze of 3 s ends the watch, as a lost connection does. |
| 217101 | A member was lost across a restore. Its partner rightly waited, and the operator ran `grove retire` only for one that had restarted. | It runs that for either. |
| 285260 | The operator waited for two copies of a merged gateway that had no seat, before it would dismiss that. | It does not. |
| 221778, 286718 | Intake resumed after 7 s, but with rounds of 5 s nothing came for the two further writes that were awaited. | It adds a note to be written. |

## A stall on real processes

In seed 25 of `bench/machine_loss`, a gateway lost all hosts three times, with two restores between. After the third `grove retire` had succeeded,
its new hosts still stood by for a journal that did not answer, and the status asked for `grove retire` again. A second run of that seed did not stall, and the first one's data is gone.
[One cause of just these signs](bugs/a-retirement-spared-a-lost-successor.md) is known.

## Seeds 300001 to 400000

Ten failed. Six pass since [a fix was undone](names-last-as-long-as-seats.md). The other four are not traced, and are expected to fail in `test_known_issues_targets.py`:
341295 lacks an acknowledged reading after three restores, 359249 takes a complete row back, and 331688 and 393220 stall.
Before the fixes of hosts and restores, that range had one missing reading, one missing repeat and 22 stalls.

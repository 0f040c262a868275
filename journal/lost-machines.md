# A record of what clients are told while machines are lost

## The problem

The rebuilt gateway had three checks, and each left something out. The simulator has no sockets, threads or HTTP. The audit has pairs
with no spare, cuts no host off from its partner, and keeps restores apart from lost machines. `test_gateway_pairs` has one fault at a time, and only timed readings.

## Options

| option | outcome |
| --- | --- |
| Add spares to the audit. | Not built. Its pairs are indexed by `1 - twin` throughout, and its judge has excuses that a new check should not inherit. |
| Cut a host by failing its system calls, as `test_gateway_pairs` does. | The host sees an error at once, and nothing is delivered late. |
| Give each machine a group id, mark its connections, and drop packets that have two marks. | Chosen. Any two machines can be cut apart silently, while devices still reach both. |

`bench/machine_loss` is the result, and [the manual](../docs/dev/audit.md#lost-machines) lists its faults. A model that wrote none of Grove wrote it from the brief and the guarantees.

| promise | check |
| --- | --- |
| 1: an acknowledged reading is in its final round once | Each sensor has a bit of the sum. No fault is an excuse, not even a restore. |
| 2: none counts twice, and the three sums agree | Count, sum, squares and extremes must be those of the bits. |
| 3: finality is in order and for good | Rows read during the run equal those at the end. |
| 4: sources are slowed or refused | Only that each write ends in a verdict, and each backlog drains. Rates and memory are the audit's. |
| 5: an old or empty disk catches up first | No replica's `final_below` is behind an earlier answer, and all give the same rows and windows. |

## What it found

| finding | how often | cause |
| --- | --- | --- |
| An untimed write counted twice. | 9 of the first 13 runs that ended | Its writer timed out and tried again while the primary waited for a lost backup. Earlier tests' writers never left several tries behind. |
| A gateway waited for good with all three hosts up, and `grove retire` offered only to give up its readings. | 2 of the first 4 long runs | A machine that had once been replaced stayed in the list of hosts. A member that restarted across a restore waited to hear from it. |
| Each host that took over crashed on the journal. | 1 of 12 runs | CRoaring 0.2.66 wrote a sparse page of filled cells as a bitset, and read it as an array. It takes 64 neighbouring sensors that report every 16 to 32 rounds. 0.7.0 packs the same way. |
| `grove retire` said that it kept the copy that was left, and retired it. 18 s of acknowledged readings were lost. | 1 of 19 runs | Edits had given the segment ids that the restored log knew in no lease. Those were retired, and the journal with them. |
| With the first fault fixed, an untimed write still counted twice. | 2 of 3 runs | An unanswered write is known by its steps, and an edit of `min` came before the retry. |

Smaller checks with their own arithmetic ran beside it:

- 2,700 random queries over edits, time zones, hours, bands, rankings, retention, an emptied replica and data converted from 0.7.0 had no wrong answer.
- 32 series of random edits showed a tenant's token no stranger's reading, and 96 graphs through remote read were exact.
- 24 of 25 backlogs of many shapes, through crashes, edits and restores, were exact. The other lacked its last repeats in 11 of 15 runs: its gateway stopped for good just after a start.
  In an exact one, late held values after an edit of the scale kept the gateway busy for 57 s,
  since each open repeat was converted through the parser of units.

## Wrong guesses

- The stall was first put down to the restore alone. Eight simple cases of that passed. The spools' lists of hosts then showed five names for three machines.
- The crash was first put down to Roaring's iterator, where it happened. 200 random bitmaps passed. The page itself had 8,192 bytes for 3,736 cells.
- The second double count was put down to the primary's change of term. Eight cases of that passed. Every story had an edit of the range.
- Two alarms were the checker's. A batch with one late line gets 400 though its other lines count. And a refusal's text ends in the words of a host's role.

## After the fixes

Seeds 23 to 26 ran for 200 s each at 67c11680, with a lateness of 10 s. They had 9 restores and 64 lost or old spools, and none of 5.4 million acknowledged
readings was lost. Twice a gateway needed `grove retire` after a restore, which gave up nothing.

Three of them left out edits of the range (`--without widen`), to show that no other double count hides behind the known one, and had no breach.
The fourth kept those edits, and counted two untimed writes twice across one.

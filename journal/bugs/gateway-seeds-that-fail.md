# Seeds of the gateway simulator that fail

At 10411c37, 10 of the 29,829 seeds from 1,001 on failed. Causes are read from the stories. [The failing seeds](../gateway-seeds.md) and [the real operator](../a-real-operator.md) have those that were fixed.

| seeds | breach | story |
| --- | --- | --- |
| 17520, 17598, 30832 | A gateway never serves. | All its copies are lost in its first seconds, and it has an offer. The simulated operator does not retire it. |
| 28660 | A sensor gets no success. | The simulated operator names a segment to retire a sender, and a gateway runs there. |
| 12304, 17096, 27586 | Intake does not resume within 10 s. | In the two that were read a primary serves, but writes no two records. Not traced. |
| 29115 | There is no second copy. | A gateway with no sensors has two journals. |
| 23856 | A held value is not repeated. | It came 6 s late, with no lateness allowed. Its own round's lease was still open, and the next lease had sealed the round. The contract asks too much. |
| 21816 | A host stops. | A restore sent it back to a journal that it had left. It has a fix and a test since. |

One failure of an earlier build is open, and no seed of these shows it: an acknowledged reading that was sent 8 s early was missing. A sole host was told to hand over, restarted,
followed a regrouping, handed over and returned. The last offer seemed to lack the first seat's early rounds as `taken`.

## What the simulator excuses, and should not

- Its operator retires a member that waits for a host which has left, and does so after a restore even if the lost machine was long replaced.
- A hold of a value that was sent early may end at a birth or an edit of the metric. Only a change of gateway warrants that.

## Seeds 100000 to 199999

On 5091236a, 63 of these 100,000 failed, and failed again on replay.

| count | breach | seeds |
| --- | --- | --- |
| 5 | An acknowledged reading is missing. | 115167, 117556, 169711, 175772, 187608 |
| 8 | A result is not made of at most one sent reading of each sensor. | 112981, 138860, 153192, 157003, 158950, 166283, 166805, 186846 |
| 1 | An acknowledged reading is not expected. | 154421 |
| 1 | A complete row stops being complete. | 186827 |
| 2 | A sensor is not expected where its edits put it. | 152961, 193858 |
| 3 | A held value is not repeated. | 167587, 168907, 185854 |
| 7 | A host stops, six times for an old spool. | |
| 36 | No progress. | |

These were traced since: see [seats](seats-heard-out-of-order.md), [wrong results](wrong-results-in-simulation.md) and [stalls](stalls-in-simulation.md).
Four of the missing readings were [assumptions](../one-gate-for-a-restore.md), which the simulator now leaves out, so the counts before and after do not compare exactly.
At ab0915d0 all 20,000 seeds from 1,000,000 on passed.

Seed 346487 lost a reading on an earlier build. A host had said that nothing depended on its copy, and a restored collector took that word and sent it to another journal.
A restore now takes the word back. The cause was read from the story, and that seed was not replayed with the fix alone.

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

# Judging the gateway by a contract

**Problem.** The first gateway simulator judged by a list of excuses: a cell was not owed if its sensor had lacked a lease, a clock had been wrong or
the collector had been restored. Those are where the losses were. The rebuilt gateway also shares no class with the one that it drove.

| option | result |
| --- | --- |
| Port the old checker. | Not tried. Its excuses read the ledger, so it would share the ledger's mistakes. |
| The journal simulator's contract, which searches all sensors and series of a round at once. | Not timed. It is exponential in the sensors of a round, and knew nothing of holds or `expected`. |
| Take from the reader which series expects each sensor, judge that by the edits, and search each row alone. | Chosen. With random 30-bit values a row has one explanation. The contract is not among the top 20 functions of a profile. |

A seed takes about 40 ms of one core, spread flat over allocation and the event queue. A million take about 11 core-hours.

**What it found.** The first runs failed 43 of 600 seeds. Later ones failed 20 of 1,000, 18 of 3,000, 18 of 8,000, 2 of 10,000 and 14 of 17,090. Some failures were the simulator's own.

| kind | cause |
| --- | --- |
| double count | A lease ended before an earlier one of its sensor, and the next offer saw only the earlier. |
| loss | After a restore, another journal or a sender got a sensor whose gateway had not been heard. |
| loss | Around a change of metric, a value that its seat could not take displaced an acknowledged one, or got a success itself. |
| wrong value | Sensors were parsed by the name of their metric, which had two scales in a merged gateway's slice. |
| wrong `expected` | An edit that was applied again missed ended seats, and a stale open seat wiped out later ones. |
| missing repeats | A jump of a clock let a seal pass repeats that were withheld. |
| completeness | A new lease took complete rows back, and rows became complete while a restore awaited gateways. |
| stall | A lease whose rows were over kept its track, so the credit stood still until it closed. |
| stall | An offer stood for ever in a segment that its gateway had left. A seat stayed open if its sensor was moved and then removed. |
| stall | Hosts that first asked through different segments kept two journals. |
| stall | After a restore a host kept its old campus, whose version was higher. |
| stall | A member waited for a partner that had left, or that was retired with it. A lost gateway could not be retired without its successor. |
| crash | No checkpoint without tokens could be loaded once repeats followed them. |

**Wrong guess.** Edits do not take effect strictly by round. A reading that was sent early counts where its sensor was then, among rounds of its next series.
The contract allows exactly that.

The seat model found that a backup from a history which an earlier restore has cut off may have final rounds that later seats have filled. Neither it nor the simulator restores one.

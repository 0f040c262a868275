# Scattered readings outgrow the spool's limit

**Found by** a model, while it sought why `test_gateway_memory` had failed once.

**How it showed.** In an outage, a gateway with `--spool-mib 128` peaked at 558 MB. The faster the machine, the higher the peak.

**Wrong guess.** That load caused it. A slow machine makes the test easier: its readings are further apart, so fewer fit in the spool.

**Cause.** The record of filled cells was not counted against the limit. A scattered cell takes two bytes there, and a snapshot copies them.
Its pages were packed only at snapshots, which grow rarer as an outage goes on.
Mending only that still gave 525 MB on an idle machine. heaptrack then showed 129 MB of parsed strips, kept for every block that awaited its verdicts.

**Fix.** The packed cells of undelivered readings count, and pages are packed whenever a new one begins. A block's strips are dropped once the next has been read.

| readings' distance | peak before, MB | after | readings taken before, millions | after |
| --- | --- | --- | --- | --- |
| 5 rounds | 605 | 312 | 87 | 52 |
| 15 rounds | 507 | 218 | 34 | 19 |

These are single runs. The cost is in the last two columns. Sensors that report every round lose nothing.

**Tests.** `test_gateway_memory.py`, whose case of 5 ms does not depend on the machine's speed, and `FilledCells.ArePackedAndCountedWithoutASnapshot`.

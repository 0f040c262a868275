# An edit has its own time

**Problem.** An edit was dated at the newest round in the log, which trails the clock by a batch or an outage. Readings from before it counted for the next tenant.
The clamp was there for replays and imports, whose rounds have nothing to do with the clock.

| option | verdict |
| --- | --- |
| Always the clock. | An import of 2019, an edit, and an import of 2020 would refuse the second. |
| Senders say whether they are dated. | Earlier releases do not, and a program calls `round_at` only after it has attached. |
| The clock, once the campus has had a gateway or its senders have kept step with the clock for 10 s. | Chosen. |

I first began every edit in the next round. An added or moved sensor was then refused for the rest of the present one, which two tests showed, so such edits begin at once.
An edit that is applied again after a restore has lost its time. I dated it now, but a tester showed that a removed sensor was then missing, and that senders could not send again. It keeps the backup's round. So, too, a sender lost the round of any edit until those began at once.

**Cost.** An ordinary sender's rows from before an edit, for a sensor whose id that changed, are refused as late. They used to count under the new id.

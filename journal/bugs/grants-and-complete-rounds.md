# A grant misjudged which rounds were complete

**Found by** `grove-sim-gateway`, on ec8ef26. Neither bug was tried on real processes. Both fixes apply from log format 6 on.

| seeds | how it showed | cause | fix |
| --- | --- | --- | --- |
| 500661, 721951, 1008822 | An added sensor started later than the clock, and its readings were refused until then. | A moved sensor's grant noted its former id as closed up to the present, which early rows had put ahead. | It notes no more than results can have shown. |
| 1072730, 1074400 | A row that was complete was so no longer. | An heir with an old campus took up an id that had been retired, and that nobody waited for. | Such an id starts after the complete rounds. |

**The auditor.** Seeds 615299 and 1062811 showed no bug. The auditor took a seal that does not trail to stand at each sensor's own start. It stands at the lease's first start,
since only rounds that were sent are sealed. With that corrected, both seeds pass every check of results. The auditor also lets a retired id start after the rounds that it knows to be closed.

**Tests.** The last two of `SharedSegmentTest`, and the seeds.

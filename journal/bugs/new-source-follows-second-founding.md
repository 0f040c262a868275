# A new source delivered to the empty log of replacement replicas

**Found by** a model that tested the fix for [replacement replicas](replaced-machines-found-new-history.md).

**How it showed.** A new gateway answered 204 to 98 readings. After the restore none was in a result.

**Cause.** A bundle held the mark of a founder, so every set of empty machines that got it began a log.

**Fix.** No replica begins a log by itself. The operator says once that a deployment is new, with `grove install --new` or
`grove bootstrap --new`. The marks in the bundles and folders of earlier releases count for nothing.

| also considered | why not |
| --- | --- |
| Relays ignore another founding. | It was built. It misses relays that are new or restarted, as when one machine held the replica, the relay and the gateway. |
| The directory drops the marks once it has seen the collector. | Its safe copy, and bundles that were copied earlier, keep them. |
| Marks expire. | It leaves a window, and depends on a new machine's clock. |

The first attempt made surveys 8 bytes longer, which failed a seed of `grove-sim-false-alarms`. With 1% of packets lost, a wait on a thin
link has time for only two probes, and a node asks whether TCP is resending only when the time is up. Changing both mended that seed,
but failed `wire` and `sim_locality`, and was dropped.

**Cost.** A first install needs `--new`, so scripts that deploy must add it.

**Test.** `test_founding.py` and `LogFolder.NoReplicaBeginsALogByItself`

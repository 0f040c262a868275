# A new source delivered to the empty log of replacement replicas

**Found by** a model that tested the fix for [replacement replicas](replaced-machines-found-new-history.md).

**How it showed.** A new gateway answered 204 to 98 readings. After the restore none was in a result.

**Cause.** A bundle kept the mark of a founder, so every set of empty machines that got it began a log.

**Fix.** The marks leave the deployment's directory and its bundles once they have all been installed, or a command has met the collector.
Replacement replicas then wait for the restore, whatever became of the relays and sources.

**Cost.** `grove status` and other commands that read now write to the directory, once.

**Still open.** A copy of a bundle from before that still begins a log, and a source with no spool delivers to it. If every machine is new, each
has exactly the files and gets exactly the commands of a first install, so no program on them can tell the two apart. Only another first step could.

**Why no fix is possible.** Compare a first install with one on new machines after the site was lost, from a copy of the same bundles. Every replica, relay and source has the same
files and hears the same messages in both. Only the clocks differ, and a first install may come any time after `grove init`. So they act alike: either both begin a log that confirms
readings, or a first install never starts from its bundles alone. Nor can the restore keep those readings. The log has them only as sums, numbered by another campus and another origin,
and nothing shows that the backup lacks their cells. They stay in the folder `before-restore-TERM`, like all else that was saved after a backup.

| also tried | why not |
| --- | --- |
| Only `grove install --new` begins a log. | It was built, and closes the whole hole. But the steps of every earlier manual, and scripts that follow them, then give a site that never starts. |
| Relays ignore another founding. | It was built. It misses relays that are new or restarted, as when one machine held the replica, the relay and the gateway. |

The second made surveys 8 bytes longer, which failed a seed of `grove-sim-false-alarms`. With 1% of packets lost, a wait on a thin
link has time for only two probes, and a node asks whether TCP is resending only when the time is up. Changing both mended that seed,
but failed `wire` and `sim_locality`, and was dropped.

**Since then** bundles found nothing: see [founding a log once](../founding-once.md).

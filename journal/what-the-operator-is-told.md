# Guards and warnings for the operator

Five known issues had one shape: some part of Grove knew enough, and the command or the status did not ask.

## A newer backup after a restore

Refusing every backup that is newer than a restored one would be simple. But that is also how a slip is corrected, and `corrected_restore_strands_gateway.py` demands it.
A gateway that the newer backup knows never takes a reading in that backup's final rounds, since its seal only rises. Only a seat that was first given after the
earlier restore can reach into them. So `grove restore` replays both ledgers, and refuses for such a seat alone. It reads the logs in `before-restore-*` too, or
a restore of the old backup in between would hide the seat. It does not ask whether the seat has readings there, since those may still be in the spool.

On new machines no log of the earlier restore is left, so nothing at hand can tell. The gateway then lists the readings in `undelivered.csv`.

## The daily backup

| where the status learns of it | verdict |
| --- | --- |
| The replica looks into the backup's folder | A hung mount would hang it, and a failure would show only a day later, with no reason. |
| It asks systemd | It would need D-Bus, and miss backups that cron runs. |
| `grove backup` leaves a note in the replica's folder | Chosen. A note older than 30 h covers a timer that never fires. |

## Rotation after a move

The guard went by the directory's list of moves, which releases before 0.7.0 did not keep. It now asks the collector which machines have each segment's
readings, and compares those with the machines that will get the key. For a rotation that is followed by a move, refusing the move was no option: a bundle that was installed
by hand looks uninstalled for ever. So such a bundle keeps the key that it already had.

## A reserve's inputs

One tied option cost a reserve all its inputs. Now a taken port for writes moves, metrics are left out, and a local broker is tried at the first machine's address.
That broker is not simply left out, because a broker that is away keeps the rounds open for its backlog. A broker or a file that went with its machine needs a person.

## The copy that is left

The status offered `grove retire` as a last resort that loses readings, just where that command keeps the surviving copy. It now uses the same finding as the command.

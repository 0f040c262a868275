# The shared fault scripts, the upgrades and a fresh clone, on 0.10

**The problem.** The 303 shared fault scripts had not been run together since the leader, the gateway and the restores changed. Their last count was 281.

They ran whole twice, 10 or 12 at a time, on a machine with 32 cores that others kept at load averages of 60 to 410. The scripts on upgrades had builds of d6dac6b and 0248eb1.

| commit | fault scripts | input cases | losses or wrong answers |
| --- | --- | --- | --- |
| ddc0ab11 | 290 of 303 | 11 of 11 | none |
| 14f9a76b | 293 of 303 | 11 of 11 | none |

On 14f9a76b every script that the list of known bugs names passes. The scripts' variants and controls were not run.

## The three that failed only in the first run

| script | cause | outcome |
| --- | --- | --- |
| `handover_after_edit_loses_births` | [A bug](bugs/births-of-a-leaving-host.md). | Fixed. |
| `reserve_seals_local_writers_backlog` | Its set-up got no leader. Reading the code showed [a race in `grove install`](bugs/install-left-a-slow-replica-unfounded.md) that has this effect. | Fixed. |
| `periodic_load_uses_one_tree` | The machine stalled, at a load average of 357. | Nothing was changed. |

In that last run both links were in use, and finality's lag went 5, 5, 5, 4, 5, 6, 15, 21 and 10 s. The script's own threads stood still for 1.8 s, and a replica for 3 s.
A copy that freezes each Grove process now and then for up to 3 s gave the same shape: 4 s, and then 12, 22 and 26 s. So did its control, which has no periodic load: 13, 23 and 28 s.
The script's links are about 80% full, so a backlog drains slowly. Without a stall it passed twice, and in the run whose figures were read the lag stayed at 4 to 5 s.

## The ten that still fail

Nine were run again as copies with the least change that suits today's program. All nine pass on 14f9a76b. The project's tests for the first eight are listed in [an earlier entry](known-bug-rows.md#the-shared-scripts-on-080).

| script | why it fails | the copy | its result |
| --- | --- | --- | --- |
| `damage_outlives_retention` | It reads `results/index.sqlite`. | It flips a bit in the oldest log file and in every block. | The replica answers, and its log is cut like the others. |
| `flipped_index_bit_hides_rounds` | Likewise. | It flips a bit in every block. | No replica gives a wrong count. |
| `failed_sync_doubles_archive` | The folder that is synced is now `blocks`. | The error strikes there, and may strike more than once. | Each saved reading counts once on each replica. |
| `damaged_spool_end_dropped_silently` | It opens `spool/spool`. | It zeroes the journal's last 2 KiB. | The gateway stops, and says why. |
| `emptied_cells_file_counts_twice` | There is no file `cells`. | It empties the oldest of three record files. | Likewise. |
| `gateway_outage_outgrows_spool_limit` | Its last line asks for the size of `spool/spool`. | It adds up the journal's files. | The gateway runs on. On ddc0ab11, 33 million readings took 396 MB. |
| `repeated_restore_overwrites_old_data` | It expects `archive.sqlite`. | It expects `blocks/manifest`. | No file is destroyed or lacking. |
| `unfinished_backup_restores_silently` | No file reaches its limit of 32 KiB. | The limit is 2 KiB. | The restore refuses, and all readings stay. The project's test now also fills the disk at each write. |
| `restore_with_retired_gateway` | See below. | Its writer retries, or it waits for longer. | No reading is missing. |
| `new_setting_shuts_out_old_senders` | It needs a sender of 0.7.0 to work after the upgrade, and this release refuses those. | There is none, since its subject is gone. | `test_sources_of_0_9.py` covers senders that are left behind. |

`restore_with_retired_gateway` sends each write to both hosts, gets 503 from both, never retries, and then allows 60 s for final rounds. But rounds now [stay open for 3 minutes](writers-that-back-off.md) after a write has been refused twice.
With the 60 s kept and a writer that retries, it passes. With the writer kept, rounds are final after 172 s, in both runs.

Grove could take two refusals at different hosts for one, and wait only for a first retry. That was not built. A load balancer gives the same sign for a writer that has begun to back off, whose readings would then be late.

## The upgrades

CI upgraded each earlier release by hand, with every conversion interrupted, but always after an orderly stop and with all sites in reach. It now has a second case for each release, which runs beside the first and takes about 100 s.
A site is cut off, the other machines are killed under load, and they start as the new release. The site's gateway is then killed and upgraded, and at last every process is killed once more. Each cell is compared with what was acknowledged.

| case of `upgrade_check.py` | from 0.7.0 | from 0.8.0 | from 0.9.0 | run on |
| --- | --- | --- | --- | --- |
| By hand, and with systemd | passes | passes | passes | 14f9a76b |
| After a crash and with a site away | passes | passes | passes | 14f9a76b |
| A site that is cut off throughout, with systemd | passes | passes | passes | 14f9a76b |
| A pair of hosts, in either order | has no pairs | passes | passes | an earlier commit |
| A gateway that was cut off across an edit, a restore or a retirement, in six ways | passes | passes | passes | an earlier commit |

The last two rows were not run again after the late changes to restores. Two cases of the last row failed at first for 0.7.0, through the check's own fault: it tried to interrupt a conversion that it had already finished.

## A newcomer's start

In a fresh clone of 14f9a76b, `scripts/demo 12` was the first command. It built Grove, showed whole rounds of 24,000 sensors and left nothing behind. The machine had the packages already, and a warm compiler cache.

The package of that clone was unpacked elsewhere, with only its own programs on the path. It ran the README's small campus, and the load's check found none of 3,200 readings wrong.

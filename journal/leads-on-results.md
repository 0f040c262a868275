# Leads on the store, the replicas, queries, tokens and guards

Models had read these from the code, or seen them once. "By the code" means that a model read it again, and ran nothing.

| lead | outcome |
| --- | --- |
| `sum_over_time(grove_readings[60y])` is empty. | Reproduced and fixed: a start before 1970 was moved there, and the steps with it. `test_prometheus_adds_up_a_range_from_before_1970` |
| A series that trails by over a minute has no mean in `/metrics`. | Reproduced and fixed: its window doubles until it has a reading, up to two days. `test_a_series_that_trails_by_minutes_has_a_mean_in_the_metrics` |
| `/missing` filters a former tenant's rounds by the present tags. | Reproduced and fixed: its own name found nothing, and the next tenant's did. It goes by the round's tags. `test_a_former_tenants_missing_sensors_go_by_the_tags_of_their_time` |
| `Frontiers::postpone` keeps a stale cache. | Shown in a unit test and fixed: a replica that had been asked could make rounds final later than one that had not. Any change of a place ends the cache. `Frontiers.DoNotDependOnWhenTheyWereLastAsked` |
| A retry of `replace_file` never syncs, and the replicas' tokens are not synced, so a power cut could revive one. | The missing syncs were reproduced, and both are fixed. `test_the_tokens_that_a_replica_accepts_are_synced` |
| A crash in `DiskLog::reset` replays an uncommitted tail. | By the code it cannot: `drop_foreign_checkpoint` removes a checkpoint that the log contradicts. |
| Damage before the log's base hides later entries. | By the code, `Segments::walk` passes over damage to entries that were not asked for. |
| `could_lead` ignores `is_whole`. | By the code it only chooses whom a leader yields to. A replica that is not whole does not stand. |
| A large taker starves in `Quota::take`. | [Fixed earlier.](bugs/large-query-starves.md) |
| A gateway's token with only former segments is never refused. | By the code it has a former segment only until that key is replaced, and `POST /v1/hosts` then refuses it. |
| The settled clock is written with no sync. | By the code a power cut leaves an older time, which only lengthens the doubt. In the file's first half minute it can leave none, as on a new replica, whose clock is believed. |
| A restart delays retention, and a shorter `minute_retention_s` alone does not end that wait. | True by the code. It deletes up to an hour late, and never early. |
| A block whose removal fails stays until a restart, and a lost block stops merges that would include it. | True by the code. It costs room and files. |
| Two replicas with different damaged blocks cannot mend each other. Of four, an empty one waits for a block that two have damaged. | The first is shown by `TakerOfFlushed.IsNotMendedByAGiverWithOtherFilesAndOtherDamage`, and needs files that are cut differently: a taker can then take only all of the giver's. No fix was tried. Both wait for the replica that is away, which may have the last sound copy. Queries fail, and give no smaller count. |
| One passing I/O error marks a lone replica's block damaged until a restart. | True by the code. Queries of it fail, and the status names it. |
| One tenant can take all streams or queries, and one writer all room for unanswered untimed writes. | The first is [fixed](bugs/one-tenant-takes-all-streams.md). The second is true by the code, and others get 503. |
| A replica that restarts on a full disk exits. | Not with its own or an old disk, alone or one of three, on a tmpfs that was kept at no byte free: it ran, and all results were exact. With an empty data directory it exits, and names the cause. |
| A courier with no relay keeps its host from leaving at SIGUSR1. | Run once: the host left when the courier had heard nothing for 30 s, and the status named the wait for its journal. A member also waits for `grove retire --unheard`, with or without a courier. |
| `grove retire --unheard` races with a gateway's report if a segment is idle. | By the code it leaves out the segments of a gateway that has not reported, and the status asks again, as the manual says. |
| Blocks can use up descriptors that connections leave. | Not run. |
| `--time-zone local --format csv` prints a second header. | By the code only if the zones' columns differ, and the rows then need it. |
| An assertion after the commit would end every replica. | No trigger is known, and none was sought again. |

# How each recorded fault of 0.4.0 ended

A model that wrote none of the code went through the faults K1 to K52, which were recorded for 0.4.0, and through the checks that excused too much.

"Ran" means that it saw the result itself, on 15e4689 or a few commits later, on three cores of a busy machine. A *script* is the testers' reproduction on real
processes, which failed on 0.4.0. A *probe* is a throw-away test on real processes, run once. Neither is in the repository. Other tests were found, and not run again.
The old seeds cannot be replayed, since each change of a message shifts them. Of the gateway simulator's seeds 1 to 5,000, only 2168 failed, which a30b8e8 then mended.

## Lost data, wrong answers and stalls

| row | fault | state | evidence |
| --- | --- | --- | --- |
| K1 | Two gateways serve after a restore. | fixed | `RestoreTest.AGatewayThatWasAwayWaitsForTheOneThatWasServing`; ran it and the script. A gateway that misses the whole roll call is a [limit](restores.md#what-cannot-be-known). |
| K2 | A restore drops acknowledged readings. | fixed | `test_a_gateway_goes_on_from_a_restored_collector`; ran the script. [The manual](../docs/backup.md) names two cases that still go to `undelivered.csv`. |
| K3 | A takeover refuses a segment. | fixed | `test_a_successor_keeps_the_readings_of_a_segment_that_is_out_of_reach`; ran the script. |
| K4 | A handover loses the births. | fixed for an edit; known issue after a crash | `test_births_reach_a_successor`; ran the script. Expected to fail: `test_a_known_birth_reads_the_backlog_after_a_crash`. [A rarer case](one-estate.md#not-solved) has no test of its own. |
| K5 | A retired gateway serves on. | fixed | `test_a_retired_gateway_that_restarts_in_an_outage_takes_nothing`; ran the script. One that never stopped [cannot know](bugs/retired-gateway-serves-on.md). |
| K6 | "Rare losses remain." | NOT settled | The note names no case. The six of 100,000 seeds that last failed are mended (a30b8e8), but nothing shows that they are the same. |
| K7 | A repeat that the log lacks is withdrawn. | fixed | `RestoreTest.NeitherASkipNorAGoodbyeCountsBeforeItsGatewayHasCompared`; ran it and the script. |
| K8 | An old hold outlasts a handover. | fixed | As K4. In a probe, a will right after a handover ended the inherited hold. The simulator now demands that a refused value ends a hold too. |
| K9 | A held value is missing. | fixed, as far as the simulator shows | `test_holds_through_moves.py`, and no such failure in the 5,000 seeds. The old rate was 7 in 100,000, so that alone proves little. Seed 100341 showed another cause, mended in 197b13a. |
| K10 | Data is read by the wrong birth. | fixed for a slow clock; known issue for a lost birth | `test_a_slow_clock_passes_no_live_data_for_a_backlog`. Expected to fail: `test_a_birth_that_is_lost_before_the_broker_swaps_no_sensors`, with a [proof](bugs/what-mqtt-cannot-show.md) that no fix exists. |
| K11 | An untimed reading counts twice. | fixed for a broker's replay; known issue for a publisher's resend | Ran `Subscriber.UnderReusedIdsAnOldQueueIsDoubtedAndANewBacklogIsNot`. Expected to fail: `test_an_untimed_reading_that_its_publisher_resends_counts_once`. A broker without subscription identifiers is [left](bugs/new-gateway-counts-old-queue.md), with no such test. |
| K12 | Heirs in a ring after a restore. | fixed | The special case is [gone](restores.md#whose-word-counts). Ran `RestoreTest.SwappedSensorsWaitForEachOthersLeasesOnlyUntilBothGatewaysHaveAsked`. |
| K13 | The last repeats miss the extremes. | fixed | `test_repeats_join_the_extremes_however_their_lease_ends`; ran the script. |
| K14 | Two units are misread. | fixed | `test_a_loggers_fahrenheit_is_not_read_as_celsius`; `parsers_test.cpp` refuses the unclear `temperature_unit`. |
| K15 | The status misjudges slow links and an attached gateway. | NOT settled | `test_a_link_at_a_tenth_of_its_rate` covers a plain slow link. None of the three symptoms was tried again. |
| K16 | A fuzzer aborts. | fixed | [Brought back](what-was-kept.md). Ran `Damaged.*` with `GROVE_FUZZ_SCALE=20`, which passed in 95 s. The frames' fuzzer was not run at that scale. |
| K17 | Rounds stall after a restore. | fixed; known issue for a closed sender | Ran `RestoreTest.*` and both scripts. Expected to fail: `test_a_binding_sender_that_closed_after_the_backup_can_start_again`. A handover that nobody heard of is a documented limit. |
| K18 | Rounds stall with no restore. | fixed for the wrong clock; NOT settled for split standbys | `test_a_reading_from_a_wrong_clock_blocks_no_edit`; ran the script. No seed of the 5,000 stalled, but no test was found that aims at two gateways on standby that split the segments. |
| K19 | Pauses of 14 s and 58% on 200 machines. | NOT settled | Never traced, and no such cluster was at hand. |
| K20 | 35 to 46% beside three other campuses. | NOT settled | Never traced. Processors were probably short, which would make it no bug. |
| K21 | Pauses at a slow link or a new plan; slow surveys. | a speed target; NOT settled for 20% with 1,000 simulated relays | `test_a_link_at_a_tenth_of_its_rate` demands 80% afterwards. The large run was not repeated. |
| K22 | Rounds wait for an operator. | a documented limit by design | The README's main limits; [benchmarking](../docs/dev/benchmarking.md). |

## Security and other promises

| row | fault | state | evidence |
| --- | --- | --- | --- |
| K23 | A relay can lie. | a documented limit by design | [Security](../docs/security.md). |
| K24 | A flood of handshakes. | a documented limit by design | [Limits](../docs/dev/limits.md). |
| K25 | Certificates, the authority's key, forked relays. | a documented limit by design | Those two pages. Whether HTTP clients accept a replica's old certificate was not checked. |
| K26 | Costly annotations; 1.2 GB for 32 streams. | NOT settled | Recorded [here](declared-inputs.md) and [here](scattered-rounds.md), but not found in the manual. Neither was measured again. |
| K27 | Under 80% when short of processors. | a speed target | [Performance](../docs/performance.md), note 2. |
| K28 | A connection for each sensor. | a speed target | Marked as missed there. 24,000 connections were not measured again. |
| K29 | An outage is taken for full links. | fixed | Ran `Thrift.TakesNoOutageAndItsBacklogForFullLinks`. |
| K30 | Unequal rates and slow drains. | known issue | Expected to fail: `test_half_the_capacity_is_shared_fairly`, `test_simulated_targets[flow]`. Ran seeds 30 to 39, of which 39 fails. |
| K31 | Bystanders wait at a repair. | known issue | Expected to fail: `test_simulated_targets[repair]`. Ran seeds 1 to 3, of which 1 fails. |
| K32 | Needless replans near 200%; a p99 of 1.8 s. | a speed target | The wait is marked as missed in the performance page. Neither was traced. |
| K33 | A far reading pins the log; two leaps cost a round. | known issue; a documented limit | Expected to fail: `test_retention_frees_the_disk_behind_a_reading_far_ahead`. [Finality](../docs/guarantees.md#finality) has the second. |
| K34 | The changelog of 0.4.0 promised too much. | fixed, as far as K1, K3 and K4 are | See those. |
| K35 | "Do not restore during a handover." | fixed | The advice is gone from the manual. See K7 and K17. |
| K36 | "Finish a move before a handover." | fixed | The advice is gone from the manual; `test_a_moved_sensor_that_must_wait_holds_up_no_other`. |
| K37 | Slow flushes after an outage. | fixed | As K29. The manual now says so only of full links. |
| K38 | A long gap costs a round trip. | known issue | Expected to fail: `test_known_issues_gaps.py`. Ran its backlog: 46 s with a gap after each fifth round, which is 9% of the bound, and 0.8 s without gaps. |
| K39 | Clocks that are ahead close rounds. | fixed for a gateway's restart; known issue if all start so | Ran the script. Expected to fail: `test_a_start_of_all_under_a_wrong_clock_closes_no_future_round`. |
| K40 | A gateway's verdicts come in any order. | a limit by design | It takes late readings in any order. Only [the C++ client](../docs/cpp-client.md) promises an order. |

## Tests

| row | fault | state | evidence |
| --- | --- | --- | --- |
| K41 | `empty-record` by chance. | fixed | [The test was wrong](bugs/audit-kept-no-snapshot.md). |
| K42 | The short audit allows 1,500 ms. | a speed target | It still does. `test_gateways_are_fresh_again_after_faults` has 100 ms, and may fail. |
| K43 | One gateway seed in 1,600 fails. | fixed | One in the 5,000, since mended. CI still runs 1,000. |
| K44 | The gateway simulator's excuses. | fixed in part; NOT settled | See below. It still has no Modbus, and no rounds under 50 ms. |
| K45 | The excuses of `site`. | fixed in part; NOT settled | See below. A wrong value still escapes one time in 31. |
| K46 | `grove-sim-flow` is no test. | known issue | As K30. |
| K47 | `grove-sim-repair` is no test. | known issue | As K31. Ran locality's seed 2622, which fails as expected. Its seed 143 now passes. |
| K48 | One needless repair is allowed. | known issue | `test_simulated_targets[lost-packets]` has the old limit. Ran its five seeds, which now all pass, so it no longer shows the fault. |
| K49 | Seven looser limits. | NOT settled | [The audit](final-audit.md) traces several to new designs. The old limits were not tried again, and the roll still mirrors the ledger. |
| K50 | Fairness and growth at their limits. | known issue; NOT settled for growth | As K30. Nothing explains the growth of 1.252. |
| K51 | A death after a restore; a freeze after a restart. | fixed | Probes: the death ended the hold, which went on without it. After freezes of 14 s at three points of a start, with a lateness of 8 s, a backlog still counted 5 s after waking. |
| K52 | Checks that are not run. | NOT settled | `.ci/run` has the sanitizers. `upgrade_check.py` still runs only when named. MQTT under power loss, the size limits and more machines remain untried. |

## Checks that excused too much

| where | it let pass | state | evidence |
| --- | --- | --- | --- |
| `cell_rules.cpp` | any reading sent before a restore | fixed for acknowledged readings; known issue for refusals | Without the rest of the excuse, 389 of the 5,000 seeds fail. They were not read. Expected to fail: `test_a_timely_reading_counts_after_its_lease_was_lost`. |
| the same | other gateways' undelivered readings after a retirement | fixed | Taken out. None of the 5,000 seeds needed it. |
| the same | an old hold that outlives a refused value | fixed | Likewise. |
| `site_faults.cpp`, `gateway_scenario.cpp` | stalls, by retiring leases | fixed | The operator retires only a gateway that seems lost, and plain sensors at the end. |
| `gateway_scenario.cpp` | timers of 600 s; plain sources on a gateway's segment | NOT settled | Faults last 150 s at most, and plain sources still have segments of their own. |
| `roll.cpp` | `awaited_heir_expires` | fixed | The roll keeps a silent heir. Ran `RestoreTest.ASilentHeirIsAwaitedUntilItComesOrWithdraws`. |
| `site_judge.py`, `site_trial.py` | losses and stale holds at a restore; restores in a handover | fixed in part; NOT settled | Restores fall into handovers, and only what the lost history had saved may vanish. Holds, extremes and `undelivered.csv` around a restore are still excused. |
| `acknowledgments.py` | every refusal of an edited sensor | NOT settled | Unchanged. These runs do not repeat exactly, so a few passes would not show that an excuse can go. |

Two more excuses of the gateway simulator are still needed. Without that for wrong clocks, 8 of the 5,000 seeds fail. Without that for a reading that counts
with no verdict after a retirement or a restore, 82 do.

## The shared scripts on 0.8.0

A model that wrote none of the code ran them on 120eeae5, at a load of about 100 on 32 cores. All 13 input cases pass, and 127 of the 138 fault scripts, among them
`writers_use_up_descriptors` and all ten that failed on 0.7.0. Ten of the other eleven pass with the least change that suits today's files, and a test replaces the last.
None shows a broken promise. Tests marked * were written or tightened for this.

| script | why it fails as it is | the experiment | test in `tests/e2e` |
| --- | --- | --- | --- |
| `damage_outlives_retention` | It reads `results/index.sqlite`. | A bit of the oldest log record, and of each level's oldest block. The replica answers, and the logs take 169, 188 and 169 kB. | `test_damage_that_the_others_have_outlived_stops_neither_answers_nor_retention`* |
| `flipped_index_bit_hides_rounds` | Likewise. | A bit of the manifest, or near the start or the end of each block: 200 of 200 readings on each replica. | That one*, and `test_a_flipped_bit_in_every_block_gives_no_wrong_answer_and_is_mended` |
| `failed_sync_doubles_archive` | The folder that is synced is now `blocks`. | The error there: 993 of 993 on each replica. | `test_a_failed_sync_of_the_blocks_counts_nothing_twice` |
| `damaged_spool_end_dropped_silently` | It opens `spool/spool`. | The journal's last 2 KiB zeroed: the gateway stops, and says why. | `test_many_damaged_records_at_the_end_do_not_pass_for_a_torn_one`* |
| `emptied_cells_file_counts_twice` | There is no file `cells`, and its load makes the journal drop no file. | The test itself: with any one of three record files emptied or lost the gateway stops, and with all of them a resend counts once. | `test_a_long_journal_that_lacks_a_file_counts_no_resend_twice`* |
| `gateway_outage_outgrows_spool_limit` | Its last line asks for the size of `spool/spool`. | Without that, 15.8 million readings take 269 MB. Its 100 s no longer reach the limit. Run until the 503, limits of 32, 128 and 512 MiB peak at 223, 415 and 1,256 MB. | `test_readings_in_few_of_many_rounds_fill_the_spool_before_the_memory`*, with the script's factor of four at 128 MiB |
| `repeated_restore_overwrites_old_data` | It expects `archive.sqlite`. | With `blocks/manifest` in its place, no file is destroyed or lacking. | `test_each_restore_puts_aside_what_it_replaces`* |
| `replaced_machines_found_new_history` | It allows 30 s for final rounds, which is the roll call's length. | Given longer, rounds are final after 33 s, and after 31 s in its control. All 366 readings count. | `test_machines_that_are_all_replaced_from_the_oldest_copy_wait_for_the_restore`, `test_a_spool_waits_for_the_restore_on_replaced_machines` |
| `unfinished_backup_restores_silently` | No file reaches its limit of 32 KiB. | At 2 KiB the backup fails, the restore refuses, and all 200,004 readings stay. | `test_a_backup_that_runs_out_of_room_at_any_step_is_whole_or_not_restored`* |
| `upgrade_forgets_sparkplug_births` | It needs a build of 0.3.0. | Unchanged, with one: none of 140 readings is lost. | `test_a_birth_is_kept_and_each_waiting_message_gets_a_verdict`* |
| `upgrade_drops_waiting_sparkplug_data` | Likewise. | Likewise: each of the 20 messages is refused with a cause. | The same* |

A second run, on dd6ca897 and with a build of 0.3.0, passed 129. `replaced_machines_found_new_history` passed in it, and `restore_drops_acknowledged` failed.
That one fails in about half of its runs on both commits. All 60 readings count, but 20.3 s after the edit (30.3 s on the earlier commit), where it allows 20 s.
The edit starts the roll call anew, about 9 s after the replicas were killed. That is at the edge of the 10 s from which a gateway [waits for a possible successor](undone-retirements.md).
`test_timely_and_late_readings_count_and_those_of_an_added_sensor`* demands every reading exactly once, and allows for that wait.

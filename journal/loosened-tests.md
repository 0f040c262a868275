# Fault tests that changed with the gateway and the store

The rebuilds of the gateway and the store changed 102 end-to-end files, and 186 names of unit tests went. Their authors listed what they had loosened.
A model that wrote none of it read the end-to-end and audit diffs (`4cf94ee6..ed77cef2`), and asked of each: would the new test still fail
on the fault that the old one caught? Unit tests were compared by name, and only the few below were read.

Two rules were possible. Keeping every old assertion would have kept parking, bequests and their bugs. Accepting each change that a document explains
would have hidden both regressions below. The rule used: steps may follow the design, but each reading must still end as counted once or as told no success,
and what users lost must be an expected failure or a stated limit.

## Made strict again

| test | what had gone | now | the product |
| --- | --- | --- | --- |
| audit, "retirement in a cut" | Every acknowledged reading was excused until the cut healed, the new gateway's too. | Only those of the wiped spools are. Until the seats are there, only refusals are excused. | passed 6 such faults |
| `a_retirement_that_is_sent_again` | It expected 0 and 0 retirements, so the first did nothing and the retry proved nothing. | A second case retires 2, starts a new gateway, and must then retire 0. | passes |
| `readings_between_two_edits` | The sensors that the first edit adds and the second changes. | A case of their own. | **failed**: timely readings were `refused:late` in a round that expects them |
| `SpoolTest.AdmitsOneGatewayOfOneCampus` | The test, and the check with it. | `a_spool_gives_nothing_to_another_deployment` | **failed**: it served, and advised a restore or a bootstrap |
| `retired_while_cut_off` | The write to the other segment. | It is made, and the results must equal what got success. | passes |
| `a_replaced_primary_that_returns` | The write to the old primary. | It must be saved by the new one. | passes |
| `a_gateway_learns_nothing_of_another_site` | The only request to its own segment, so refusing all would have passed. | It is back. | passes |
| `rotation_after_moves` | The machine's name in the refusal. | Each case names its own. | passes |
| the disk estimate | Many series, and late readings. | Both, as unit tests of blocks. The log's own size is no longer planned or checked. | passes |

An end-to-end test of the blocks' size was tried first. Blocks are flushed by the wall clock, so two of its three cases found none.

## Suspected, and as strict as before

- The audit's restore waits for a machine loss. That fault is new, so nothing was lost. `bench/machine_loss` lets the two meet, and [found a stall](lost-machines.md) there.
- `a_retired_gateway_keeps...` had its metric back already.
- The verdicts that a successor may print again: sums are still exact.
- `random_faults_test` waits for a whole replica only in its two new trials. The store's model still scans from the first whole window.
- Backups, failed syncs and lost indexes: the same faults strike blocks, and a backup now fails where it warned.

## Looser by design

Each still forbids a false success and a double count, and the manual states the limit.

- Holds, open rounds, births and MQTT sessions do not pass between journals.
- A retirement that a restore undoes is made again by hand.
- A standby needs `grove retire` after a bootstrap.
- A live stream's early row counts in the round of its time, where it was refused. Its author had not listed that.

## The shared fault scripts

Nine had been adapted to the new files. Three of the copies were weaker, and one proved nothing.

| script | verdict |
| --- | --- |
| `damage_outlives_retention` | It damaged only the log, which no longer holds the oldest results. With the oldest block of each level damaged too, it passes. |
| `flipped_index_bit_hides_rounds` | A damaged manifest could hide the blocks' damage. With only blocks damaged, it passes. |
| `unfinished_backup_restores_silently` | The limit on file size strikes the log and never a block, since the blocks are smaller. Not made stricter. A project test kills a backup at each rename, but none fills the disk. |
| `upgrade_drops_waiting_sparkplug_data` | It ran against 0.7.0, which spools no such data. Both `upgrade_` scripts pass unchanged against a build of 0.3.0. |
| the other five | The same fault on the new files. Three were run again, and pass. |

## The second review

A model read every test that changed between `a1f3f90e` and `c7800b4b`, and found 19 groups that were looser. Another made them strict again. Most passed as they were.

| test | outcome |
| --- | --- |
| The joint restart of hosts with their own brokers | It counted twice in 3 of 6 runs. The test was wrong: it gave the first host's broker to whichever led. Now the first leads. |
| A retired gateway with one segment out of reach | It serves after 30 s, so the old 20 s cannot hold. That wait lets a late segment send again after a restore. No time is promised. |
| Complete rows past the retention | The send is back. The retention stays at 10 s, since the follower must reconnect within it, and the fault shows with either. |
| Two uncommitted tails | The wait stays at 30 s. It takes 6 s under load, and no time is promised. |
| The simulator's auditor | It works the senders' pace out itself. A ledger that always dates edits by the clock, which used to excuse itself, fails at once. |
| The gateway simulator's seeds | The former mix of faults runs from seed 1,000,000,000 on, so that neither set of seeds is lost. |

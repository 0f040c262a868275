# What the portfolio waited for

## The problem

The troubled load at full size had a p99 of 12 to 30 s, relays that grew, and a start of 35 s. With the new gateway and store it also lost its leader
a second time, with no fault, as the load ended.

Every figure here is one run on 32 cores that eight other jobs kept full, at load averages of 100 to 230. **Waits are no verdict on the targets.**
Processor times are better, though a full machine makes each wake-up dearer. A busy loop got about half of a core.

## Causes and changes

| cause | how we knew | change | its own gain |
| --- | --- | --- | --- |
| Each attach and seat report walked all 13,000 cohorts, and each entry all sensors. | `first_editable_round` and its lookups led the new leader's profile. `Frontiers::idle` was 24% at the start. | A command looks at its own sensors. Idle sensors are cached by page. | From the first plan to the last lease: 43 s before, and 18 and 34 s after, with no floors' relays. The leader works for 5.5 s of that. No needless election in three runs. |
| A gateway repeats a report every 0.5 to 2 s, and the leader queued every copy. | the code | The newer takes the older's place. | Measured only with the row above. |
| Each checkpoint encoded the campus, and each second rewrote a record for every sensor. | profile | The campus is encoded once. Sensors that share a history share its record. | A checkpoint still holds the loop for 0.14 s. There is no figure from before. |
| Any slow verdict began thrift, so a logger's minute took a minute to leave. | Drains of 61 s for a storm of 16 s | Where an allowance lasts 32 s, only three rows in turn that wait 4 s begin it. | The storm drains in 4 to 6 s. |
| Rungs were 4 and 8 s apart from 16 s on, and 3% of readings come from loggers of a minute. | A calm tenth had a p99 of 3.8 s and a longest wait of 8.2 s. | A rung for each second up to 64 s, with one or two rounds a second. | That p99 is 1.15 s, and the longest wait 1.4 s. |
| Every answer was followed by a probe, and timers ran for samples, credit and attendance. | A floor's relay woke 8.6 times a round. | With long rounds these wait for the next round's traffic. A hub sleeps 5 ms between polls. | At a tenth, wake-ups a second fell from 8.6 to 3.5 for a floor, and from 19 to 9.5 for a building. All relays went from 1.04 to 0.54 cores. |
| Each link kept up to 30 MB of covers, and each lane 16 unions. Stragglers make new ones for ever. | the code, with no heap profile | Both limits follow what the link or lane carries. | See the hour below. |
| A victim's backlog passed for overload, since its hole's start moves slower than the front. | `grove-sim-locality 717` | The rear is the count of its rounds. | Bystanders wait 0.28 s there, not 0.88. |
| A paused relay woke to a local survey that had ended, and a neighbour took it for its parent. Its old partials then met their resends. | seed 77 with local surveys | A relay that has a place declines an orphan's survey over a returned link. | No partial is refused there. |

## Results

| | troubled, full size | no floors' relays, two runs | a tenth through 263 real gateways |
| --- | --- | --- | --- |
| wrong or refused | none | none | none of 6 million |
| resets | the leader's | the leader's | not counted |
| p50 and p99, s | 1.4, 6.3 | 1.3, 7.9; 1.3, 17 | 0.9, 4.3 |
| p99 after the leader's death, s | 8.1 | 9.6 in the first | none was killed |
| cores: relays, replicas, load or gateways | 6.8, 1.1, 2.7 | 3.9, 1.0, 3.1 | 0.74, 0.21, 1.1 |
| largest relay, MB | 153 | 135 | 25, without shared pages |

The full-size run kept its data in memory, so its syncs were free. It measured 48 s, and the others 48, 32 and 60 s. In so short a run the election sets the p99.
The 13 sites whose primary was killed waited at most 5.3 s for an acknowledgment.

An hour of the troubled load at a tenth, with only the changes to probes, covers and thrift, had 367 million readings and none wrong, 973 epochs, the leader's reset alone,
and level waits with a p99 of 3.4 s. Its storm of 10 minutes drained in 7 s.

| MB, by ten minutes | | level |
| --- | --- | --- |
| mean relay | 12 throughout | yes |
| largest relay | 51, 56, 62, 64, 66, 65 | yes. It had 82 after three calm minutes before, and has 44 now. |
| largest replica | 441, 510, 589, 595, 601, 583 | **no:** it grew for 20 minutes, [because of its tails](level-memory.md#tails-on-the-heap). |
| the load's largest worker, with the away sites' spools | 70, 88, 105, 105, 105, 102 | **no** |

In lockstep, a tenth of the portfolio made 147% of its bound with 3.1 cores of relays. Full size was not run in lockstep, nor was an offer above the capacity.
On kernel links, for 12 s, buildings made 282% and tenants 348%. Floors made 41%, against 90% for 0.7.0 a minute later: replicas took 60 ns a reading, not 17.
These runs had the hour's programs.

## What failed

- **Seeds that pass by their draw.** Without the timer for attendance, `grove-sim-locality 143` fails: it passes only when it draws a trouble whose waits are not judged.
  Its wait on a thin tree is a known issue. Shorter blocks should end it, but would cut frames on every campus with several trees, and were not tried. The timer is
  dropped only for long rounds, where the gain is. The wait is not fixed.
- **Threads as loggers.** The first driver of real gateways had 250 Python threads, and reported waits of 100 s with idle gateways. With a process for each site they were 4 s.
- **A wrong guess.** I expected the relays to set the p99. Thrift, the ladder and the leader's loop did.

## Rooflines

These are arithmetic from the measured costs: 60 to 90 µs for a cold relay's wake-up, and 234 ns a reading for a tenth's relays in lockstep.

| row | target | roofline | what is in the way |
| --- | --- | --- | --- |
| calm p99 | 2 s | 1 s for the next row, and 0.1 to 0.7 s of uplink | pauses of the leader's loop, of 0.1 to 0.4 s |
| calm relays | 3 cores | 2 wake-ups for a floor and 5 for a building: 2 to 2.8 cores, and 0.5 above them | Seals travel apart from rows, and unmerged. |
| troubled p99 | 2.5 s | as calm, once an election is under 1% of the run | An epoch mends and logs the whole plan. |
| after the leader's death | 3 s | 0.3 s of election, 0.5 s of survey, and a row's 1 s | All 9,500 leases are granted again, in 61 entries. |
| lockstep | 160% | 6.8 million records/s; relays take 33 cores with today's frames | An allowance of 128 rounds keeps frames at 16 rounds or fewer. Frames of 64 need one of 512. |
| loggers at 40 rounds/s | p99 of 5 s | 1.9 million records/s, and up to three times that with waves | the collector |
| the collector alone | 25 million records/s | about 26 for one decoding | It decodes twice and codes once, and then stores: 570 ns a record on floors. |
| floors on 8 cores | 160% | 150 million readings/s, so 53 ns each for everything | Relays and load alone take about 60. |
| kestrel's pause at an election | 0.5 s | an election and a survey | the reset |
| held sensors on a core | 100,000 | 250 ns for each in a round | not measured |

**Next on the leader.** Looking leases up in their ordered map is 19 to 21% of each replica's loop. Completeness and grace walk all cohorts several times a second,
and each status copies 40 bytes a sensor on the loop.

## Ten times the target

Relays would take 68 cores in all, each on its own machine. The leader's loop takes 0.3 cores now and would need 3. A checkpoint would hold it for 1.4 s, which is longer
than followers wait, and first leases for 55 s. So the answer of [one-leader-or-zones.md](one-leader-or-zones.md) stands: ten zones.

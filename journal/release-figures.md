# The figures of 0.3.0, run by run

[performance.md](../docs/performance.md) gives the median and the worst of these. All ran with kernel links on an otherwise idle
AMD EPYC virtual machine of 32 cores, a fresh one for each batch. No run had a wrong result or a refused reading.

**Why the runs are short.** An hour was left for some fifty rows of three runs each. So runs took 6 to 16 s in place of 60, and
campuses with thin links ran side by side. The core was still changing, so each batch has its own commit.

## Batch 1: 7e01352 beside 0.2.0 (d34dec0), in turns

0.3.0 ran 16 s after 8 s of warm-up. 0.2.0 ran 10 s after 5 on kestrel, and 8 s after 6 on thin and tenants together. Rows at 40
rounds/s ran 8 s after 2. The machine's processors waited 217, 41 and 202 s in all for their host during the three passes of 0.3.0
(210 s each), and 18, 7 and 154 s during those of 0.2.0 (76 s each).

| uniform values | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| kestrel, % of the bound | 100.1, 103.0, 100.7 | 100.0, 104.2, 104.0 |
| its p99 to final, ms | 909, 786, 827 | 901, 770, 795 |
| its ns a reading, relays + load | 86+41, 80+37, 87+41 | 86+41, 78+38, 81+39 |
| its largest relay, MB | 10.8, 10.5, 10.8 | 11.7, 11.7, 11.6 |
| thin, % | 131.1, 133.9, 132.6 | 127.8, 105.4, 158.6 |
| its p99 to final, ms | 1737, 1720, 1753 | 3244, 4588, 2327 |
| tenants, % | 133.3, 133.3, 130.9 | 152.5, 153.0, 151.6 |
| its p99 to final, ms | 1851, 1868, 1917 | 2261, 2261, 2753 |
| buildings, % | | 135.4, 134.2, 134.2 |
| floors beside those three, % | | 35.8, 41.7, 34.6 |
| efficiency, %: kestrel; thin | | 91.3, 95.1, 94.9; 63.8, 52.6, 79.3 |
| buildings; tenants | | 84.8, 84.0, 84.0; 86.6, 86.9, 86.0 |
| kestrel at 40 rounds/s, p99 to saved, ms | 11.1, 10.6, 14.2 | 13.7, 10.8, 10.8 |
| its relays' cores | 3.98, 3.84, 4.48 | 4.78, 4.00, 4.01 |
| busiest relay killed, victims' p99, ms | 32.5, 23.3, 46.6 | 17.9, 14.8, 30.2 |

| room values, 0.3.0 | % of the bound | efficiency, % | p99 to final, ms | largest relay, MB | ns a reading, relays + load |
| --- | --- | --- | --- | --- | --- |
| kestrel | 240, 248, 199.5 | 70.8, 73.2, 58.8 | 532, 508, 532 | 11.3, 11.4, 11.3 | 36+23, 30+23, 40+25 |
| floors | 248, 232, 217 | 75.2, 70.5, 65.9 | 729, 430, 479 | 35.5, 35.3, 34.1 | 47+23, 46+23, 48+24 |
| thin | 310, 283, 303 | 78.3, 71.7, 76.8 | 2753, 3178, 2081 | 11.2, 11.2, 11.2 | 43+22, 46+23, 45+23 |
| buildings | 260, 258, 260 | 83.0, 82.3, 83.1 | 2621, 2556, 2490 | 11.1, 11.1, 11.1 | 345+80, 346+81, 343+79 |
| tenants | 313, 314, 315 | 84.8, 85.1, 85.3 | 2228, 2359, 2015 | 12.2, 12.4, 12.2 | 215+49, 230+51, 230+51 |

- A reading with room values costs 47, 46 and 51% of what one cost in 0.2.0, against a target of 40%. 0.2.0 has no room values,
  and sends all values at one width. With uniform values the cost has hardly changed.
- floors with uniform values collapsed beside three other campuses, with whole seconds at nothing and 7 to 10 epochs. Batch 2 ran it
  alone, and it held. The cause was not traced. 0.2.0 was not tried in that company.
- Each calm run with room values had 1 to 3 epochs, and one had 8. 0.2.0 had none.
- Waits were not level in three runs: kestrel with room values, and floors and tenants with uniform ones.

## Batch 2: b7acc29

Full speed ran 12 s after 8 s of warm-up. Troubles ran 9 to 12 s after 2 to 8 s, two to six side by side. Bystanders resent nothing,
and no epoch was a restart.

| full speed, uniform values | % of the bound | efficiency, % | p99 to final, ms |
| --- | --- | --- | --- |
| floors, alone | 116.4, 137.9, 134.8 | 79.9, 94.6, 92.5 | 999, 647, 680 |
| thin | 137.2, 109.9, 160.9 | 68.7, 54.8, 80.5 | 3015, 3801, 2097 |
| thin, 1% skipped | 147.2, 152.6, 115.8 | 75.5, 80.4, 61.1 | 3211, 1802, 4194 |
| thin, 5% | 145.7, 152.0, 131.3 | 78.5, 82.0, 70.6 | 2359, 1786, 2589 |
| thin, 50% | 149.7, 150.6, 148.7 | 81.1, 81.7, 80.6 | 2228, 2294, 1835 |
| thin, 95% | 164.4, 164.7, 162.9 | 80.3, 80.6, 79.6 | 2097, 1933, 1786 |
| buildings, 5% | 123.5, 125.1, 123.5 | 84.1, 85.2, 84.1 | 2621, 2458, 2392 |
| tenants, 5% | 144.2, 142.8, 144.7 | 86.8, 86.0, 87.1 | 2589, 2130, 2458 |

| row of `bench/troubles.py` | p99, ms | calm p99, ms |
| --- | --- | --- |
| leaf-crash | 315, 365, 307 | 324, 332, 344 |
| leaf-crash-chains | 17826, 15466, 14418 | 1212, 811, 844 |
| source-ahead | 283, 295, 283 | 287, 287, 287 |
| twin | 260, 270, 266 | 266, 256, 262 |
| catch-up; then caught up in 2.72, 2.79, 2.63 s | 303, 324, 307 | the same |
| better-plan | 893, 1819, 1458 | the same |
| flapping-link | 381, 893, 451 | 356, 516, 426 |
| pausing-relay | 451, 520, 451 | the same |
| source-crash-loop | 377, 471, 639 | the same |
| edit | 1065, 655, 1081 | the same |
| slow-segment | 385, 385, 373 | 348, 365, 414 |
| late: thin | 827, 1278, 3572 | 344, 340, 385 |
| buildings | 827, 770, 827 | 344, 328, 344 |
| tenants | 4391, 1245, 2163 | 369, 336, 348 |
| inner-kill-33: thin; buildings; tenants | 1327, 967, 967; 1081, 877, 967; 696, 2621, 950 | |
| inner-kill-80: thin; buildings; tenants | 1212, 950, 2032; 868, 1016, 950; 4719, 3539, 2916 | |
| busiest-pause; busiest-cut | 137, 120, 122; 113, 118, 114 | |

Earlier runs of 0.2.0, on another machine, had calm waits of 170 to 200 ms on buildings and tenants. So the calm wait on thin links
has probably grown by half, which also loosens the bystanders' limits. The two were not run in turns.

## Batch 3: a1d3185

Runs took 6 to 10 s after 2 to 8 s of warm-up. The chains now pass, after a change that keeps the plan while a failed part costs the
others nothing. The other rows of batch 2 were not repeated after it.

| what | runs |
| --- | --- |
| leaf-crash-chains; calm, p99 in ms | 1278, 1081, 1311; 1245, 1884, 1212 |
| uniform values, four side by side, % of the bound: floors; thin | 35.4, 45.9, 40.1; 138.6, 159.5, 165.6 |
| buildings; tenants | 133.2, 134.7, 135.3; 153.7, 152.3, 153.0 |
| thin's efficiency, % | 69.2, 79.7, 82.8 |
| motes.csv, %: kestrel alone; thin | 207, 213, 205; 233, 209, 240 |
| 5% skipped, %: floors alone; kestrel beside that thin | 107.8, 110.0, 106.0; 87.3, 94.8, 93.0 |
| Redis Streams, rounds/s | 598, 599, 598 |
| the log of floors, room values, GB a day, from 12 s | 8.73, 8.69, 8.68 |
| 24,000 connections offered 40 rounds/s: final rounds/s; p99 to saved, s | 18, 2, 8; 6.2, 13.4, 12.7 |
| C++ client, million readings/s: verdicts by the round; `add` of doubles | 78.9, 78.5, 78.6; 35.8, 37.4, 39.4 |
| Python: rounds/s sent; million rows/s into arrays; into a DataFrame | 1451, 1517, 1687; 2.44, 2.29, 2.54; 2.50, 2.80, 2.84 |

The 24,000 connections had only 3 s of warm-up, so part of that wait may be a backlog from the start. 0.2.0 held the rate, with
10 s of warm-up.

## The figures of 0.2.0

This was its page of figures. None of it was measured again on 0.3.0, except as above.

Figures are from real processes with three replicas, fsync, TLS and links enforced by the kernel, unless they say otherwise. Every
result was checked, and none was wrong. [benchmarking.md](../docs/benchmarking.md) has the rules, and
[journal/figures](figures/table.md) has the runs.

| campus | 24,000 sensors, 500 relays, 60 buildings, and | bound, rounds/s |
| --- | --- | --- |
| kestrel | 2 series, links of 10 Mbit/s to 1 Gbit/s | 5,208 |
| kestrel-floors | 840 series, by floor | 3,915 |
| kestrel-thin | 2 series, links a hundred times thinner | 1,630 |
| kestrel-thin-buildings | 120 series, thin links | 248 |
| kestrel-thin-tenants | 48 series that cut across buildings, thin links | 278 |

kestrel-x10 and kestrel-x10-thin are ten times as large. The files are not in the repository: `grove generate` makes similar ones.

### Targets

The whole campus and its load ran on one 32-core AMD EPYC virtual machine that ran nothing else. Each row has three runs of 60 s after 10 s of
warm-up, unless it says otherwise. The three thin campuses ran side by side, and so did the idle and the untidy kestrel at 40 rounds/s.
In rows marked †, other tenants of the host took processor time from some of the runs.

| what | target | median | worst | commit | |
| --- | --- | --- | --- | --- | --- |
| kestrel at full speed | 90% of the bound | 101.2%: 5,269 rounds/s, 126 million readings/s | 98.3% | dec3844 | met |
| kestrel-floors | 90% | 125.6%: 4,916 rounds/s | 125.6% | dec3844 | met |
| kestrel-thin † | 90% | 129.6% | 129.5% | dec3844 | met |
| kestrel-thin-buildings † | 90% | 115.0% | 114.6% | dec3844 | met |
| kestrel-thin-tenants † | 90% | 130.3% | 130.0% | dec3844 | met |
| p99 to final at that rate: kestrel, floors | 1 s | 868, 639 ms | 926, 647 ms | dec3844 | met |
| the same: thin, buildings, tenants † | 3 s | 1.82, 2.20, 1.95 s | the same | dec3844 | met |
| largest relay at that rate: kestrel, floors | 16, 32 MB | 10.9, 19.7 MB | 10.9, 20.0 MB | dec3844 | met |
| kestrel at 40 rounds/s: p99 to saved, to final | 25, 50 ms | 10.8, 9.6 ms | 10.8, 9.7 ms | dec3844 | met |
| the same: all relays together | 4 cores | 3.78 | 3.89 | dec3844 | met |
| kestrel-floors at 40 rounds/s: p99 to saved, to final | 25, 50 ms | 11.4, 10.5 ms | 12.2, 11.0 ms | dec3844 | met |
| the same: all relays together | 4 cores | 3.89 | 4.26 | dec3844 | **missed once** |
| kestrel, untidy, at full speed (six runs) † | 80% | 92.8% | 77.9% | dec3844 | **missed once** |
| kestrel-floors, untidy † | 80% | 120.0% | 108.5% | dec3844 | met |
| thin, buildings, tenants, untidy † | 80% | 119, 109, 129% | 119, 109, 128% | dec3844 | met |
| the busiest relay killed at 80% of the bound: rate back † | 3 s | 0.06 s | 0.76 s | dec3844 | met, but **not held once** |
| kestrel, untidy, 40 rounds/s: p99 to saved, on-time readings | 50 ms | 17.9 ms | 18.7 ms | e0da322 | met |
| kestrel offered twice the bound: readings that get through | 80% | 95.4% | 94.1% | e0da322 | met |
| a round every 60 s: share of a core for 50 relays | 1% | 0.66% | 0.70% | e0da322 | met |
| 24,000 connections at 40 rounds/s: p99 to saved (one run) | 100 ms | 270 ms | | e0da322 | **missed** |
| 24,000 connections at full speed, several readings a message (one run) | none | 1,588 rounds/s, with the cores full and 36 MB in a relay | | 6e00f0e | |
| kestrel at full speed, with the page open and Prometheus scraping (one run of 20 s, busy machine) | 90% | 103.2% | | c8f8432 | met |
| `grove send`, a file of 24 million readings (paced links, busy machine) | 5 million/s | 7.95 million/s | 7.94 | c8f8432 | met |
| `grove results`, a million rows as CSV, JSON lines, a table (six runs each, busy machine) | 1 million/s | 2.7, 1.8, 1.8 million/s | 2.1, 1.5, 1.4 | c8f8432 | met |

![Final rounds at full speed, as a share of the bound](figures/share-of-bound.png)

**Why shares pass 100%.** The [bound](../docs/flow-model.md) charges whole bytes for each reading, count, sum and sum of
squares. Grove's counts are implied by the set of sensors that a partial covers, and its readings and sums are packed to the
bit. So its records are smaller than the model's, by more than headers and TLS add. The links are not exceeded.

**The relays' cores** owe much to `grove up`, which forks a host's relays from one process so that they
[share a memory layout](../docs/security.md). Relays that are started one by one cost more ([relay-cpu.md](relay-cpu.md)).

### Misses

- **24,000 connections** hold 40 rounds/s, but not within 100 ms. Each reading costs a TLS message and a packet each way. The relays
  take 17 cores, and the load 14, which fills the machine. The load's own delay is 72 ms of that p99. Of the busy time in a smaller
  run, 53% was the kernel, 22% OpenSSL and 20% Grove. On hosts of one core, the busiest was 87 to 92% full.
  Sources that speak for a whole segment, such as the gateway, avoid this cost.
- **kestrel-floors at 40 rounds/s** passed 4 cores in one run of three. A round still wakes each relay at least twice, and the cost of a
  wake-up varies with the machine's host. Untidy load takes 5.2 to 5.8 cores, since late readings travel on their own.
- **kestrel near its bound needs its processors.** Untidy, it got 92 to 95% in four runs, and 77.9 and 80.5% in two of the three
  whose processors waited most for their host. One run at 80% with a relay killed, also on a busy host, averaged 77.9% with growing
  waits. The host is the likely cause, but its waits are known only for whole batches of runs.
- **Overload needs spare processors.** At twice the bound, 69 to 75% got through with 16 cores or on a contended host, which is under the
  promised 80%. On the quiet machine a relay then peaked at 17.7 MB.
- **Long thin chains repair slowly.** On 473 hops a survey takes 14.5 s and first results 14 s more. One run with two repairs got 16%.
- **Grove has not run on 500 machines.** The most is 368.

### Faults

kestrel at 40 rounds/s with `bench/faults/each-kind.txt`: three runs of 60 s, side by side (a4e9f19). Each figure is the p99 to saved
over the next 2 s, for the sensors whose path crossed the failed node. No reading was refused.

| fault | target | median | worst | |
| --- | --- | --- | --- | --- |
| the busiest relay killed | 150 ms | 17 ms | 23 ms | met |
| the busiest relay paused | 500 ms | 246 ms | 250 ms | met |
| the busiest relay cut off | 500 ms | 246 ms | 248 ms | met |
| the leader killed | 2,000 ms | 52 ms | 57 ms | met |
| the leader paused | 2,000 ms | 389 ms | 434 ms | met |
| a tenth of the relays killed for 3 s | none | 4,915 ms | 4,915 ms | |

In the last case some sensors have no path until their relays are back, and starting those one by one takes nearly 2 s more. A node that
has [lately been slow](../docs/architecture.md) takes longer to count as failed.

![The busiest relay killed at 80% of the bound](figures/relay-killed.png)

**A slow link.** On three 500-relay campuses, one run each (7bfabc1), a link slowed to 10 to 25% of its rate was named within 6 to 19 s. The campus
was at 80% of the new bound within 6 to 21 s. Once healed, the link was used in full after 8 and 19 s, and after more than 60 s on the
thinnest. With its processors full, one campus also named 36 healthy links for a while ([slow-links.md](slow-links.md)).

### Beside Redis Streams

Redis 7.0, syncing before each reply, stores kestrel's readings bit-packed and batched at its best, behind one link of 220 Mbit/s:
all of the collector's together. Both ran at the same time on the same machine, three times for 60 s (e0da322). The target is 8 times.

| | median, rounds/s | worst |
| --- | --- | --- |
| Grove | 5,427 | 5,407 |
| Redis Streams | 600 | 600 |
| Grove, times Redis | 9.0 | 9.0 |

![Grove and Redis Streams on kestrel](figures/beside-redis.png)

### Against the baseline

The baseline is commit 6eb52e5. Its runs alternated with those of dec3844 on one machine. Each cell is the median of three runs of 60 s,
then the worst. On another occasion the baseline ran 4 to 5% faster, which would make both gains about 12%.

| | baseline | now | change |
| --- | --- | --- | --- |
| kestrel, rounds/s | 4,538 / 4,491 | 5,269 / 5,118 | +16% |
| kestrel, p99 to final | 827 / 852 ms | 868 / 926 ms | 5% worse |
| kestrel-floors, rounds/s | 4,154 / 4,137 | 4,916 / 4,916 | +18% |
| kestrel-floors, p99 to final | 737 / 737 ms | 639 / 647 ms | -13% |
| kestrel-floors, largest relay | 28.1 / 28.3 MB | 19.7 / 20.0 MB | -30% |
| kestrel at 40 rounds/s, p99 to saved | 12.8 / 13.1 ms | 10.8 / 10.8 ms | -16% |
| kestrel at 40 rounds/s, relays' cores | 5.41 / 5.49 | 3.78 / 3.89 | -30% |

In separate runs the baseline carried the three thin campuses within 1% of today's rates, with waits half as long again.

### Other shapes

`bench/shapes` generates 24 campuses. Each ran once at full speed for 60 s, three to six side by side (0097fb8). Three chains had 30 to
60 s of warm-up. Each cell is the share of the bound, by how sensors are grouped into series.
[campus-shapes.md](campus-shapes.md) has their sizes, waits and memory.

| layout | one group | buildings | floors | tenants |
| --- | --- | --- | --- | --- |
| campus | 119%, 133% | 120% | 119% | 134% |
| ring | 122%, 119% | 111% | 124% | 118% |
| chain | 112%, **16%** | 122% | 94% | 118% |
| grid | 116% | 114% | 117% | 112% |
| mesh | 132% | 115% | 112% | 128%, 116% |

The run with 16% was on a contended host, with a scheduling fault that is since fixed, and its logs were not kept. Two more runs of that
chain gave 119 and 118% (f6eeea3). Waits reach minutes on the longest thin chains.

### Three failures that Grove avoids

One tree stalls at its funnel, early forwarding grows toward the raw volume, and long holding grows memory. The plot is from 500 relays,
with one run of 6 to 20 s for each point, on a busy machine: see [the journal](three-failures.md).

![Grove beside one tree, early forwarding and long holding](figures/three-failures.svg)

### Many machines

Measured on virtual machines of one core (the replicas' had two), MTU 1500, about 2 ms apart through tunnels that use their cores
(fdc2814). Each host loaded its own segments ([lab.md](../docs/lab.md)). No reading was refused. Speeds vary between such
machines by up to a factor of 2. Cells give the median, then the worst run.

| campus and load | machines | runs | rounds/s | share of the bound | p99 to saved |
| --- | --- | --- | --- | --- | --- |
| kestrel, full speed | 235 | 3 of 60 s | 5,430 (5,428) | 104.3% (104.2) | 770 ms (893) |
| kestrel-thin, full speed | 235 | 3 of 60 s | 2,078 (2,077) | 127.5% (127.4) | 1.85 s (2.65) |
| kestrel-thin-tenants, full speed | 235 | 3 of 60 s | 361 (361) | 130.0% (129.9) | 1.92 s (1.93) |
| kestrel, full speed | 368 | 1 of 20 s | 5,435 | 104.4% | 762 ms |
| kestrel, 40 rounds/s | 235 | 3 of 30 s | 40 | | 52 ms (52) |
| the same, 4 ms round trips and 0.1% loss | 235 | 3 of 30 s | 40 | | 64 ms (65) |
| kestrel, 24,000 connections, 40 rounds/s | 235 | 3 of 60 s | 40 | | 166 ms (190): **missed** |
| the same | 368 | 1 of 60 s | 40 | | 207 ms: **missed** |
| kestrel-x10, 40 rounds/s | 235 | 3 of 60 s | 40 | | 72 ms (84), against a target of 100 |
| kestrel-x10, full speed | 235 | 1 of 30 s | 4,074 | 78.2% | 1.06 s |
| kestrel-x10, full speed | 368 | 2 of 60 s | 5,380 (5,368) | 103.3% (103.1) | 750 ms (754) |
| kestrel-x10-thin, full speed | 235 | 1 of 60 s | 2,023 | 140.3% | 2.33 s |

The first three ran at the same time on the same hosts.

**What limits kestrel-x10.** At full speed its relays and load need about 100 cores, and all wait for the slowest host. So the rate
followed the machines: 46% of the bound on 139, and 78% on 235. On 368 the fullest segment is the limit again, at 1.29 billion readings
a second, and the three replicas together take 0.8 of a core. One machine of 32 cores is full at 40 rounds/s, with a p99 of 0.87 s.
[scale.md](scale.md) follows memory, control traffic and the leader's work up to 20,000 simulated relays.

Three more runs of kestrel checked real failures, with paced links and the load on a few hosts:

| machines | load | faults | readings checked | wrong or refused | commit |
| --- | --- | --- | --- | --- | --- |
| 368 | 100 rounds/s for 45 s | 39 machines lose power at once, and their relays start again 12 s later from new directories | 108 million | 0 | fdc2814 |
| 99 | 500 rounds/s for 175 s | Power loss that drops unsynced writes, on two replicas singly and on all three; a tenth of the hosts cut off at once; one-way partitions both ways; disks at 50 operations a second; full disks; clocks an hour ahead and behind; a rolling restart of every host | 2.1 billion | 0 | e67a7b2 |
| 99 | 40 rounds/s for 150 s | A follower's machine destroyed, and replaced by an empty one that caught up | 145 million | 0 | e67a7b2 |

[journal/figures/many-machines.jsonl](figures/many-machines.jsonl) has the raw figures. It also has three runs that ended with
readings unanswered: two before their causes were fixed, and one whose hosts were stopped too early.

### Reading results

A day of 840 series at 40 rounds/s, from `build/bench/results_bench CAMPUS 3456000 b07` on kestrel-floors. One run on a busy
machine of 32 cores, with the log generated as it is read.

| query | all rounds final | a building away all day |
| --- | --- | --- |
| `/v1/latest` | 5 ms | 5 ms |
| the day, by series | 9 ms | 7 ms |
| by hour and series | 52 ms | 44 ms |
| by 61 s, whole campus | 1.3 s | 1.2 s |

Memory stayed level through that day, and summarizing the building's backlog took 2 s of CPU.

# Where the time goes

## In 0.10.0

This table shows a build with [the turn budget](turn-budget.md), which proved to be the cause of its low rate and was taken back. The release has no table of its own.

This is the full portfolio at full speed, on an idle machine of 32 AMD EPYC cores. dd4331c2 and a late build of 0.10.0 [ran in turn](figures-of-0.10.md), with
`--values room --rate max --warm-up 15 --seconds 20` and the sampling of `bench/where_time_goes.py`. A cell gives the median run, and then the slowest one.

| | dd4331c2 | 0.10.0 | the limit |
| --- | --- | --- | --- |
| share of the bound | 32, 30% | **126, 86%** | 272%, by the links with the coded sizes |
| time for a round, ms | 35, 37 | 8.9, 13.0 | 4.1 |
| use of the fullest link | 12, 12% | 41, 29% | |
| cores: relays | 17.6, 17.4 | 9.8, 8.5 | |
| cores: replicas | 3.2, 3.3 | 5.3, 4.2 | |
| saved, s: half | 3.4, 3.0 | 4.8, 6.9 | |
| 90% | | 5.5, 7.7 | |
| 99% | 4.4, 4.3 | 6.1, 8.5 | |
| the last | 4.6, 4.7 | 7.3, 9.6 | |
| all relays: computing | 8.8, 9.0 | 6.5, 5.7 | |
| in the kernel | 8.5, 8.5 | 3.0, 2.6 | |
| waiting for a core | 146, 144 | 53, 55 | |
| the leader's loop: computing | 0.40, 0.39 | 0.52, 0.57 | |
| in the kernel | 0.06, 0.06 | 0.04, 0.04 | |
| waiting for a core | 0.53, 0.50 | 0.32, 0.28 | |
| on the disk | 0, 0 | 0, 0 | |

**This is well under the 209 to 214% of 3b149a5e, and under the 165% of the next table.** Those ran on other machines, and neither build ran beside this one. But dd4331c2 made its usual 30 to 32% here, so the machine is an unlikely cause.

- Rate times wait is about 535 rounds in all three runs, which is the allowance of 512. So the rate fell because a round's way takes longer. Half of the cores are idle, and no link is half full.
- The leader's loop runs for 5.0 ms a round, and for 7.9 ms in the slowest run, against 4.4 ms in the next table. It now sleeps for 12% of its time, where it never slept.
- The suspects are the changes since ddc0ab11 that were not timed on this load. A replica's long jobs wait for later turns, and its entries are weighed by their series (b2d6944d). Relays let frames gather (87865c4b).
  Hubs choose other control parents (33ec27c4), and the lab's relays have their own copies of the code (c7f2b668). The first fits the loop's figures best (*inferred*). None has been tried alone.

## After the work on speed

This is cf26443e at full size, on an idle machine of 32 AMD EPYC cores. A cell gives the median and the worst of three runs. *Before* is from [the first table](#before-the-work-on-speed), on another machine.
No result was wrong, nothing was refused, and no run had a reset. The commands were `bench/where_time_goes.py 20 p.json --values room --rate max --warm-up 15`, and
`grove bench p.json --portfolio troubled --replica-cores 4 --warm-up 10 --seconds 40`.

| full speed | before | now | the limit |
| --- | --- | --- | --- |
| share of the bound | 31, 31% | **165, 164%** | 273%, by the links with the coded sizes of the first table |
| time for a round, ms | 36, 36 | **6.8, 6.9** | 4.1 |
| cores: relays; replicas; load | 17.2; 3.5; 3.0 | 10.3; 5.0; 3.0 | |
| use of the fullest link | 12, 13% | 50, 48% | |
| saved, s: half; 90%; 99%; the last | 3.5; 4.0; 4.3; 4.6 | 3.8; 4.6; 5.4; 6.9 | |
| the same, in the worst run | 3.8; 4.1; 4.5; 4.9 | 4.0; 5.0; 6.0; 7.5 | |
| all relays: computing; kernel; waiting for a core | 8.4; 8.0; 143 | 7.1; 3.0; 47 | |
| the leader's loop: the same | 0.41; 0.06; 0.52 | 0.60; 0.04; 0.36 | |
| the largest relay, MB | | 274, 347 | |

| troubled, at one round a second | now |
| --- | --- |
| saved, s: half; 90%; 99%; the last | 0.80; 1.21; 1.39; 1.70 |
| the same, in the worst run | 0.82; 1.23; 1.39; 2.56 |
| p99 after the leader is killed, s | 1.34, 1.44 |
| the storm's 13 s drain in, s | 1.4, 1.5 |
| cores: relays; replicas | 5.7; 0.64 |
| the longest turn of the leader's loop, ms | 219, 278 |

- **A round takes 1.7 times what the links need.** The best of the three runs made 185%, and a single run on another machine 195%. In the two slower runs the machine's own cores waited for their host four to seven times as long.
- **The leader's loop never sleeps at full speed,** though 40% of the machine is idle. It waits for a core for a third of its time, since a convoy wakes all relays at once. It does not wait for the disk. So the loop is
  the next limit (*inferred*), together with the allowance, which stands at its 512 rounds.
- **The tail has grown** from 0.6 s to 2.3 s. No reading was traced. Thin trees' long runs and the loop's turns of 0.3 s are the likely causes.
- **At one round a second,** the wait for the row is 1 s of the 1.39, and the herd at the start of each second is the rest. A lost leader no longer shows. [The longest turns](long-turns.md) have been traced since. That page also has wide links, loggers and portfolios of other shapes.
- The script's sum for the replicas is about half of the benchmark's. It then read only threads that lived throughout, and now takes each process's own total.

## Before the work on speed

This is the main job at full size: the portfolio's million sensors, 12,043 relays, 47,500 series and three replicas, **all on one machine** of 32 AMD EPYC cores
that did nothing else. The load ran there too. *Before* is dd4331c2, and *after* is 0ef80f81, which has most of the fixes of 0.10.0. They ran in turns, three times each.
A cell gives the median and then the worst run. Figures are measured unless they are marked *inferred*. No result was wrong, nothing was refused, and no run had an epoch.

- **At full speed a round takes 36 ms, nine times the 4.1 ms that the links need.** Threads wait for processors, while the fullest link is 13% full and hardly any thread waits for the disk.
- **There is no long tail at full speed.** Half of the readings take 3.5 s, and the last takes 4.6 s.
- **At one round a second, half of the readings are saved in 0.8 s and 90% in 1.2 s.** Most of that is the wait for the reading's row.
- **The fixes may cost about 5% at full speed, which is not settled.** The median rate is 6% lower, but the ranges overlap: 27.6 to 29.8 rounds/s before, and 27.5 to 29.9 after.
  On kestrel-floors it is 5% lower too. At one round a second relays take 5% less, and those ranges do not overlap.

### A round, beside the limit

| | full speed, before | after | one round a second, before | after |
| --- | --- | --- | --- | --- |
| final rounds a second | 29.2, 27.6 | 27.5, 27.5 | 1.0, 0.97 | 1.0, 0.97 |
| share of the bound of 89.1 | 33, 31% | 31, 31% | | |
| time for a round, ms | 34, 36 | **36, 36** | 1,000, as offered | 1,000, as offered |
| the least that the links need, ms | 4.1, 4.1 | **4.1, 4.1** | 51, 62 | 39, 50 |
| processor time for a round, core-seconds | 0.80, 0.84 | 0.86, 0.88 | 14.5, 15.0 | 13.6, 13.7 |
| cores of relays | 16.9, 17.0 | 17.2, 17.3 | 8.3, 8.6 | 7.9, 7.9 |
| cores of replicas | 3.6, 3.6 | 3.5, 3.6 | 1.3, 1.4 | 1.2, 1.3 |
| cores of the load | 2.9, 3.0 | 3.0, 3.1 | 4.7, 4.9 | 4.4, 4.4 |
| use of the fullest link | 13, 13% | 12, 13% | 9, 12% | 9, 9% |

**The links' limit** is `coded_bound`: the campus's [flow bound](flow-bound.md), computed again with the sizes that readings and records had in the run. At full speed it is
243 rounds/s. With the model's uncoded sizes it is 89.1 rounds/s, or 11.2 ms. It leaves out TCP, IP and TLS, which take 6% more.

**The processors' limit** is lower, and is *inferred* from estimates of the least work for each step. A reading needs 3 ns in its source and 1.5 ns in its first relay. A record needs 75 ns:
7 in each of three hops, 10 in the leader's loop, 6 in each follower's, 9 in each replica's log and store, and 5 in the reader. A million readings and 47,500 records make 8 ms of one core,
or 0.25 ms of 32. The leader's loop cannot be shared out, and needs 0.5 ms. This counts nothing for waking a process. Grove and its load use about a hundred times as much.

### When each phase had finished

Times run from when a reading was due, which for a logger's reading is when the logger delivers it. At full speed a reading is due when credit admits it, so offering takes no time.
*Offered* and *saved* count readings. *Final* counts rounds, from when each was first due, and may sample them, so its last can come before the last of *saved*.

| load | phase | commit | half | 90% | 99% | the last |
| --- | --- | --- | --- | --- | --- | --- |
| full speed | saved, s | before | 3.18, 3.64 | 4.06, 4.26 | 4.52, 4.59 | 4.85, 4.98 |
| | | after | 3.47, 3.77 | 3.96, 4.13 | 4.26, 4.46 | 4.59, 4.85 |
| | final, s | before | 3.31, 3.87 | 4.16, 4.39 | 4.52, 4.59 | 4.72, 4.78 |
| | | after | 3.54, 3.90 | 4.03, 4.33 | 4.26, 4.72 | 4.39, 4.92 |
| one round a second | offered, ms | before | 0.1, 0.1 | 12, 13 | 77, 78 | 139, 147 |
| | | after | 0.1, 0.1 | 8, 9 | 70, 74 | 141, 145 |
| | saved, s | before | 0.82, 0.83 | 1.23, 1.25 | 1.77, 1.80 | 3.01, 3.18 |
| | | after | 0.79, 0.79 | 1.20, 1.21 | 1.92, 2.10 | 2.98, 3.11 |
| | final, s, **cut short** | before | 20, 20 | 32, 33 | 35, 36 | 35, 36 |
| | | after | 18, 18 | 30, 30 | 33, 33 | 33, 33 |

The last two rows are only lower bounds. A round cannot be final until the loggers of 60 s have delivered it, but the load stopped after 30 s, and all loggers then delivered at once.
The figures are just what that gives: the time left until the stop, and 3 s more (5 s before). In a long run a round would be final after about a minute (*inferred*).

### What the threads did

The unit is a core, so 1.00 is all of one thread's time. *Kernel* is all system time, which is mostly sending, receiving and waking (*inferred* from earlier profiles).
*For a core* is time in which a thread was ready and had no processor. For the rest of its time a thread slept until a message or a timer came. Here the worst run is the highest.

| full speed | commit | computing | kernel | waiting for a core | on disk |
| --- | --- | --- | --- | --- | --- |
| all relays | before | 8.47, 8.64 | 8.04, 8.08 | 139, 144 | |
| | after | 8.41, 8.43 | 8.02, 8.19 | **143**, 147 | |
| the leader's loop | before | 0.41, 0.42 | 0.06, 0.07 | 0.50, 0.51 | 0, 0 |
| | after | 0.41, 0.41 | 0.06, 0.06 | **0.52**, 0.53 | 0, 0 |
| its other threads | before | 0.60, 0.71 | 0.04, 0.04 | 0.65, 0.73 | 0.01, 0.03 |
| | after | 0.64, 0.66 | 0.04, 0.04 | 0.64, 0.73 | 0.01, 0.02 |
| both followers | before | 1.75, 1.77 | 0.20, 0.21 | 2.09, 2.13 | |
| | after | 1.71, 1.74 | 0.20, 0.20 | 2.02, 2.29 | |

| one round a second | commit | computing | kernel | waiting for a core | on disk |
| --- | --- | --- | --- | --- | --- |
| all relays | before | 4.31, 4.45 | 3.94, 3.96 | 26, 27 | |
| | after | 4.01, 4.16 | 3.69, 3.70 | 24, 24 | |
| the leader's loop | before | 0.33, 0.34 | 0.06, 0.06 | 0.17, 0.18 | 0, 0 |
| | after | 0.31, 0.31 | 0.06, 0.07 | 0.16, 0.17 | 0, 0 |
| its other threads | before | 0.09, 0.13 | 0.04, 0.04 | 0.14, 0.15 | 0.09, 0.12 |
| | after | 0.08, 0.08 | 0.04, 0.04 | 0.14, 0.14 | 0.08, 0.10 |
| both followers | before | 0.37, 0.53 | 0.11, 0.11 | 0.38, 0.41 | |
| | after | 0.32, 0.34 | 0.11, 0.12 | 0.36, 0.37 | |

At full speed the leader's loop sleeps for only 3% of the time. The busiest relay runs for 25% and waits for a core for 54%, and the median relay runs for 0.1% and waits for 0.9%.
At one round a second the loop sleeps for 47%, and the busiest relay runs for 18% and waits for 17%.

Rounds overlap, so these shares are of the whole time and not only of the time up to the 90%. The disk was sampled only for the leader's busiest threads. At full speed the processes account for
24 of the 32 cores. Whether the other 8 were idle between bursts or went to the kernel's own work was not measured.

### Why the last were last

No reading was traced, so the causes are *inferred* from the figures that are given with them.

- **At full speed, they were due in a slow second.** The mean wait of a second's readings wanders between 2.6 and 4.3 s, which is most of the spread. All wait in the same queue: rate times wait is about 100 rounds
  in flight, and credit allows 128. The queue stands at the leader's loop and the busiest relays, which wait for a core longer than they run.
- **At one round a second, the first 90% wait for their row and then for each other.** Loggers deliver at any time and rows leave once a second, which alone gives 0.5 s for half and 0.9 s for 90%.
  Both are 0.3 s longer. All sites send in the same instant, and the 9 core-seconds that relays and replicas spend on a round take 32 cores 0.28 s.
- **The slowest 1% are probably the benchmark's own doing.** In all six runs the mean wait was 0.7 to 0.9 s in each of the 19 seconds before the last, and 1.3 to 1.7 s in the last. That second holds
  3% of the readings, and they meet all that the slow loggers deliver at the stop. So the 99% and the last say little about a steady load, or about the two commits.

### A smaller campus, with cores to spare

This is kestrel-floors at full speed, with room values and links that the kernel enforces. Here *after* is the later 20ba828e. No result was wrong, and nothing was refused.

| | before | after |
| --- | --- | --- |
| final rounds a second | 5,939, 5,594 | 5,658, 5,299 |
| share of the bound of 3,915 | 152, 143% | 145, 135% |
| use of the fullest link | 49, 49% | 47, 47% |
| saved, ms: half; 99%; the last | 500, 532; 705, 721; 827, 836 | 524, 565; 696, 770; 786, 901 |
| the leader's loop: computing; kernel; waiting for a core | 0.72, 0.72; 0.20, 0.21; 0.01, 0.02 | 0.72, 0.75; 0.20, 0.22; 0.01, 0.01 |
| its busiest other thread, computing | 0.92, 0.94 | 0.86, 0.92 |
| cores of relays; of replicas | 5.3, 5.4; 7.0, 7.1 | 5.0, 6.1; 6.9, 6.9 |

Half of the machine is unused, and the links could carry about twice as much. The leader's loop runs for 92% of the time and one other thread nearly as long, so these two set the rate (*inferred*).
*After* was slower in each of the three turns, by 5, 7 and 3%, though the ranges overlap.

### What to do next

**Give the machines less to do.** They were busy. The tail is short, and neither links nor disks are waited for. Twice the limit is 122 rounds/s, which needs both of the first two steps (*inferred*).

1. **Wake relays less often.** They take 72% of the processor time, which is 620 ns a reading, and half of it is in the kernel. Longer frames and blocks tripled the rate in a trial on 12 cores.
   A whole round may take 0.26 core-seconds, and takes 0.86.
2. **Take work off the leader's loop.** It runs for 16 ms a round, so with a core of its own it would stop at about 60 rounds/s.
3. **At one round a second, cut the fixed cost of a round.** Relays spend 7.9 core-seconds on it, against 0.6 at full speed. An earlier trial found that seals are half of that.
4. **Let the benchmark's load run on after the measured time at a fixed rate,** as it does at full speed, so that the stop sets neither the slowest 1% nor the wait until final.

One machine overstates the first and the third, since real relays have a processor each. The second would remain, as kestrel-floors shows.

### The commands

```sh
scripts/build
portfolio.py -o p.json
GROVE=$PWD/build/grove bench/where_time_goes.py 20 p.json --values room --rate max
GROVE=$PWD/build/grove bench/where_time_goes.py 30 p.json --portfolio calm --warm-up 65
GROVE=$PWD/build/grove bench/where_time_goes.py 10 kestrel-floors.json --links kernel --values room --rate max
```

Both commits ran under the script of 0ef80f81, which reads each thread's times from the kernel during 70% of the measured time. For the portfolio's four quantiles, both were built with this added to `figures_of`
in `src/lab/check/figures.cpp`, and the script printed these fields, `coded_bound`, `epochs` and the figures by second:

```cpp
for (double q : {0.5, 0.9, 0.99, 1.0}) {
  figures["offered"].push_back(wait_ms(load.offer_delays, q));
  figures["saved"].push_back(wait_ms(load.on_time_waits, q));
  figures["final"].push_back(wait_ms(to_final, q));
}
```

**The runs are shorter than the benchmark's rules ask.** They measured 20, 30 and 10 s in place of 60, and the calm load warmed up for 65 s in place of 130. The portfolio's waits were level in all but one run of dd4331c2 at full speed.
The portfolio's links were paced by the nodes, with no delay or loss, and the replicas had no cores of their own.

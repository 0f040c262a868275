# Campuses of other shapes

**Problem.** The promised rate is for any campus, and the benchmark campuses are shallow.

**Method.** `bench/study/study.py CAMPUSES shapes`. The first pass is simulated, one run each; the study's page, `bench/study/README.md` of commit d34dec0,
says what that leaves out. `bench/shapes` generates 24 campuses, named by layout, grouping, relays and bound.

## The first pass

Three campuses never started: `chain-none-100-100`, `chain-none-500-2000` and `chain-tenant-300-50`. The other 21:

Before the fixes (simulated):

| campus | % of bound | trees | hops | window, ms | fullest link, % | final p99, ms | largest relay, kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| campus-building-300-1000 | 120 | 2 | 12 | 1,323 | 99.6 | 1,163 | 1,255 |
| campus-floor-500-200 | 119 | 2 | 6 | 934 | 99.7 | 843 | 1,084 |
| campus-none-200-10000 | 131 | 2 | 7 | 742 | 96.0 | 589 | 487 |
| campus-none-500-50 | 131 | 2 | 7 | 26,077 | 97.3 | 22,208 | 164 |
| campus-tenant-400-2000 | 134 | 4 | 8 | 769 | 97.2 | 600 | 1,201 |
| chain-building-200-10000 | 92.5 | 3 | 176 | 1,867 | 74.6 | 2,249 | 15,040 |
| chain-floor-400-500 | 91.1 | 4 | 325 | 3,190 | 73.2 | 3,887 | 21,655 |
| grid-building-500-100 | 115 | 13 | 61 | 10,594 | 97.5 | 10,877 | 1,759 |
| grid-floor-100-5000 | 92.7 | 3 | 27 | 776 | 80.8 | 1,069 | 66,601 |
| grid-none-400-1000 | 111 | 2 | 56 | 11,585 | 95.3 | 10,996 | 310 |
| grid-tenant-200-300 | 110 | 8 | 44 | 5,142 | 97.0 | 4,833 | 1,291 |
| mesh-building-500-2000 | 116 | 12 | 18 | 1,584 | 97.6 | 1,801 | 2,640 |
| mesh-floor-300-50 | 119 | 6 | 16 | 6,137 | 97.7 | 7,324 | 733 |
| mesh-none-300-200 | 127 | 2 | 15 | 7,601 | 94.2 | 6,720 | 175 |
| mesh-tenant-100-10000 | 126 | 3 | 12 | 720 | 98.3 | 603 | 4,230 |
| mesh-tenant-400-1000 | 117 | 7 | 17 | 1,125 | 97.3 | 1,407 | 2,078 |
| ring-building-300-50 | 112 | 5 | 21 | 13,838 | 94.4 | 13,198 | 626 |
| ring-floor-200-2000 | 125 | 4 | 14 | 719 | 99.7 | 601 | 5,262 |
| ring-none-100-5000 | 118 | 2 | 8 | 1,011 | 95.3 | 885 | 849 |
| ring-none-500-300 | 112 | 2 | 22 | 9,552 | 95.0 | 8,716 | 257 |
| ring-tenant-400-500 | 117 | 4 | 30 | 1,768 | 96.3 | 1,561 | 604 |

1. **A survey of a thin chain took over 30 s, and the leader then started it again, for ever.** Each hop waited half a
   packet's time, which is a second at 6 kbit/s, and each relay forwards the echo only once it is whole. That wait is now at
   most 30 ms, and the leader's patience grows fourfold with each survey that it abandons.
2. **Three deep campuses were held back by the window,** with their fullest links at 73 to 81%. It allowed 6 ms a hop, but a
   loaded relay batches for up to 20. It now allows 15.

The guess that rings would suffer was wrong: their trees have at most 30 hops.

After the fixes (simulated):

| campus | % of bound | trees | hops | window, ms | fullest link, % | final p99, ms | largest relay, kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| campus-floor-500-200 | 119 | 2 | 6 | 988 | 99.8 | 865 | 1,145 |
| chain-building-200-10000 | 125 | 3 | 176 | 3,451 | 99.9 | 2,772 | 26,934 |
| chain-none-100-100 | 115 | 3 | 98 | 202,115 | 97.0 | 183,153 | 774 |
| chain-none-500-2000 | 113 | 3 | 473 | 32,767 | 96.2 | 29,291 | 2,451 |
| chain-tenant-300-50 | 118 | 3 | 277 | 64,863 | 97.5 | 56,629 | 2,522 |
| grid-floor-100-5000 | 94.7 | 3 | 27 | 852 | 79.0 | 1,053 | 68,452 |
| mesh-none-300-200 | 128 | 2 | 15 | 7,736 | 94.7 | 6,866 | 172 |
| ring-tenant-400-500 | 118 | 4 | 30 | 2,038 | 96.3 | 1,785 | 713 |

The rest were not run again, and the new run of `chain-floor-400-500` was stopped unfinished.

## On real processes

`bench/shapes` with kernel links, 60 s each, at 0097fb8; the rows marked "again" at f6eeea3. Three to six campuses ran side by side on a
32-core virtual machine, and used 18 to 24 cores together. No result was wrong, no reading refused, and waits and memory were
level. All runs, and the trials below, are in [figures/runs.jsonl](figures/runs.jsonl).

| campus | % of bound | final p99, s | largest relay, MB | warm-up, s |
| --- | --- | --- | --- | --- |
| campus-building-300-1000 | 120 | 1.2 | 10 | 10 |
| campus-floor-500-200 | 119 | 0.9 | 10 | 10 |
| campus-none-200-10000 | 133 | 0.7 | 10 | 10 |
| campus-none-500-50 | 119 | 17.3 | 10 | 10 |
| campus-tenant-400-2000 | 134 | 0.7 | 11 | 10 |
| chain-building-200-10000 | 122 | 3.4 | 13 | 10 |
| chain-floor-400-500 | 94 | 7.3 | 16 | 10 |
| chain-none-100-100 | 112 | 136.3 | 10 | 60 |
| chain-none-500-2000 | 16 | 77.6 | 13 | 30 |
| chain-none-500-2000, again | 119 | 28.0 | 13 | 30 |
| chain-none-500-2000, again | 118 | 28.3 | 13 | 30 |
| chain-tenant-300-50 | 118 | 39.3 | 10 | 30 |
| grid-building-500-100 | 114 | 7.5 | 10 | 10 |
| grid-floor-100-5000 | 117 | 1.0 | 21 | 10 |
| grid-none-400-1000 | 116 | 7.8 | 10 | 10 |
| grid-tenant-200-300 | 112 | 4.0 | 10 | 10 |
| mesh-building-500-2000 | 115 | 1.8 | 12 | 10 |
| mesh-floor-300-50 | 112 | 4.7 | 10 | 10 |
| mesh-none-300-200 | 132 | 4.8 | 9 | 10 |
| mesh-tenant-100-10000 | 128 | 0.8 | 13 | 10 |
| mesh-tenant-400-1000 | 116 | 1.4 | 11 | 10 |
| ring-building-300-50 | 111 | 9.6 | 9 | 10 |
| ring-floor-200-2000 | 124 | 0.8 | 12 | 10 |
| ring-none-100-5000 | 122 | 0.9 | 10 | 10 |
| ring-none-500-300 | 119 | 6.2 | 9 | 10 |
| ring-tenant-400-500 | 118 | 1.6 | 10 | 10 |

The 16% run had two repairs, and no final round until about 70 s after the load began. On that chain a survey takes 14.5 s (473 hops at
30 ms), and first results 14 s more, so two repairs fit that time. Its logs were not kept. The machine's processors waited 483 core-seconds
for their host during that batch, and its relays shared one session, which starved them elsewhere. So we suspect false failures.

## A relay's backlog

`grid-floor-100-5000` got 82%, with 86 MB in one relay. We blamed the cap on its window, wrongly: in the simulator half the window
did better. Each pending block had a table of all its tree's series, at 16 bytes a cell, however few children had reported. That
passed the 48 MB at which a relay stops waiting for siblings. Now a block stays packed until its turn, or until a table is smaller.

| simulated | % of bound | largest relay's heap, MB |
| --- | --- | --- |
| a table for each block | 64 | 60 |
| the same, half the window | 115 | 39 |
| packed, chosen | 122 | 6.6 |
| packed, 1.5 times the window | 122 | 8.7 |

## Dead sensors

Every partial repeated about 3 bytes for each dead sensor, and with many series a packet holds only a few rounds. Now both ends of a
link remember them ([protocol.md](../docs/protocol.md#partials)). Larger partials would have needed no new form, but would only have
diluted the cost, and delay control frames; they were not built. A campus of 15 relays of each release ran untidy at 112% with no repair.

| untidy | before | now, simulated | now, real | bytes a round into the collector, simulated |
| --- | --- | --- | --- | --- |
| kestrel-thin-buildings | 86% | 109% | 109% | 1,256, now 998 |
| ring-tenant-400-500 | 74%, simulated | 109% | 109% | 820, now 642 |

Untidy kestrel got only 87% in one run of 60 s, in which the processors waited 127 core-seconds for their host. So it was run in turn with
the commit before these changes, three times for 15 s: 90, 92 and 96% before, and 94, 90 and 97% after.

## Overload on a busy machine

The 75% that got through at twice the bound was real. A source with an empty buffer counted as in step while its Hello was
unanswered, which is always so just after draining. So each resumed by itself, and noise made them refuse different rounds.
Now it waits for credit to leap, which happens for all at once.

| kestrel at twice the bound: readings, % of bound | before | now |
| --- | --- | --- |
| 16 shared cores, where full speed gives 87 to 88% | 52, 42 | 75, 69 |
| 32 cores, quiet | 97.9 (35 s, an earlier commit) | 91.7 |
| 32 cores that waited 217 core-seconds for their host | | 74.5 |

The two runs before also had 29 and 48 repairs, and those after none.

## What is left

- Overload still passes less than 80% of the bound when processors are short. The load itself takes 6 cores there.
- Every repair needs a survey, which takes 14.5 s on the longest chain. Nearly all of that is the 30 ms that each hop waits so
  that fast links win. The other two thin chains take 2 to 4 s, far less than simulated: an idle shaped link passes a short message at once.
- `campus-none-500-50`, with links of 4.6 kbit/s, takes 23 to 86 s from starting to its first load. We guessed that the control
  tree formed on its slowest links, and made them wait longer: 33 to 70 s, so that was dropped.
- The wait at full speed is the window: over 2 minutes on 98 hops at 6 kbit/s.
- `chain-floor-400-500` has 800 series, so the limit of 2.5 million records holds its window to 6.3 s, less than its trip. Its
  fullest link is at 75%. A higher limit was not tried, since relays of 0.1.0 could not hold it.

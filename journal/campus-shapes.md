# Campuses of other shapes

**Problem.** The promised rate is for any campus, and the benchmark campuses are shallow.

**Method.** `bench/study/study.py CAMPUSES shapes`. Every figure is simulated, from one run; [the study's page](../bench/study/README.md)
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

## What is left

- A survey of those three chains still takes 29 to 51 s, and every repair needs one. Forwarding the echo in pieces should
  shorten it.
- The wait at full speed is the window: over 20 s on the slowest links, and 3 minutes on 98 hops at 6 kbit/s.
- `grid-floor-100-5000` has 590 series, so the limit of 2.5 million records caps its window. It reaches 95%, with 68 MB in
  one relay.
- With untidy load `ring-tenant-400-500` reaches only 74%, and `kestrel-thin-buildings` 86%. On the ring a link is full, twice
  the window changes nothing, and a round takes 854 bytes into the collector against 598. The likely cause, not tested: every
  partial repeats a skip for each dead sensor, and with many series a partial holds only a few rounds.

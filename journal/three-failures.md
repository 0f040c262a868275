# Three ways in which merging fails

![Grove beside one tree, early forwarding and long holding](figures/three-failures.svg)

**Method.** `bench/study/study.py CAMPUSES failures --real FILE`, which also draws the plot. Each campus has 24,000 sensors and
500 relays, as real processes with kernel links, three replicas, fsync and TLS (the study's page, `bench/study/README.md` of commit d34dec0).
Every result was checked, and none was wrong. Each figure is from one run of 6 to 20 s, on 16 cores of a machine that had other
work on the rest. The runs are in [figures/designs.jsonl](figures/designs.jsonl).

## The funnel

The best single tree stops at 118 rounds/s, with one link full, and waits then grow for as long as the load lasts. Grove's
six trees carry the 275 that are offered, which is 99% of the bound. kestrel-thin-tenants, 10 s after 4 s of warm-up:

| offered rounds/s | one tree: rounds/s | fullest link | final p99 | Grove: rounds/s | fullest link | final p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | 39.7 | 46% | 254 ms | 40.1 | 26% | 223 ms |
| 100 | 99.3 | 89% | 260 ms | 99.2 | 40% | 254 ms |
| 180 | 118 | 99% | 7.5 s | 180 | 60% | 160 ms |
| 275 | 118 | 96% | 18.9 s | 274 | 80% | 248 ms |

The runs at 40 and 100 went three at a time and filled their cores, so their waits are high. The simulator had put the stall at 116.

## Early forwarding

A relay that does not wait merges only what happens to arrive together. The raw readings are 48,000 bytes a round. Once
sources report up to 50 ms apart as much reaches the collector, headers included, and at 100 ms more. Grove sends 7 and 11% of
that. It is not flat either, since its deadline passes for some sources. kestrel at 10 rounds/s, 6 s after 1 s of warm-up:

| added spread | at once: B/round into the collector | on all links | saved p99 | Grove: into the collector | on all links | saved p99 |
| --- | --- | --- | --- | --- | --- | --- |
| none | 3,930 | 340,713 | 14 ms | 998 | 296,740 | 16 ms |
| 25 ms | 31,136 | 495,052 | 30 ms | 1,783 | 315,175 | 35 ms |
| 50 ms | 47,290 | 528,103 | 52 ms | 3,127 | 359,666 | 57 ms |
| 100 ms | 52,511 | 542,435 | 102 ms | 5,935 | 393,435 | 108 ms |

**The simulator overstated this.** It reached the raw volume at a spread of 10 ms, and gave 16 kB with none. Its relays take
no time, while a real one merges all that arrives before it next runs. Our first real runs, at 40 rounds/s on cores that a
compiler shared, got only 12 kB at 25 ms, against 1.5 kB for Grove. So the busier the processors, the less early forwarding costs
in bytes. The plot uses a rate at which they are mostly idle.

## Long holding

One source of kestrel-floors stays connected and reports nothing for 20 s, at 200 rounds/s. It then catches up, so its rounds are
checked too.

| | largest relay as the stall begins | after 20 s | peak, with the catching up | saved p99, all sources |
| --- | --- | --- | --- | --- |
| wait for all, with a window of 65,536 rounds | 15.2 MB | 36.1 MB | 36.9 MB | 19.9 s |
| Grove | 12.3 MB | 12.4 MB | 18.2 MB | 162 ms |

The relay that waits grows by 5 kB a round, where the simulator gave 6 kB. Grove excuses the source, and the others' readings
are saved meanwhile. With Grove's own window, waiting for all would bound the memory, but stop every source that shares a relay
with the stalled one on the way up. In neither design can a round become final during the stall.

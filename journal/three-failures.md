# Three ways in which merging fails

![Grove beside one tree, early forwarding and long holding](../docs/images/three-failures.svg)

**Method.** `bench/study/study.py CAMPUSES failures`. Every figure is simulated, from one run; [the study's page](../bench/study/README.md)
says what that leaves out. The command also draws the plot. Each campus has 24,000 sensors and 500 relays.

## The funnel

The best single tree stops at 116 rounds/s, with one link full, and waits then grow for as long as the load lasts. Grove's
six trees carry 275, which is 99% of the bound, with a p99 of 335 ms.

One tree stalls at its funnel (simulated):

| campus | options | rounds/s | fullest link, % | final p99, ms |
| --- | --- | --- | --- | --- |
| kestrel-thin-tenants | `--rate 40 --one-tree` | 40.0 | 48.7 | 113 |
| kestrel-thin-tenants | `--rate 100 --one-tree` | 99.9 | 92.1 | 170 |
| kestrel-thin-tenants | `--rate 160 --one-tree` | 116 | 92.4 | 3,382 |
| kestrel-thin-tenants | `--rate 220 --one-tree` | 116 | 92.4 | 5,701 |
| kestrel-thin-tenants | `--rate 275 --one-tree` | 116 | 90.8 | 6,937 |
| kestrel-thin-tenants | `--rate 40` | 40.0 | 26.6 | 162 |
| kestrel-thin-tenants | `--rate 100` | 100 | 42.5 | 220 |
| kestrel-thin-tenants | `--rate 160` | 160 | 57.0 | 292 |
| kestrel-thin-tenants | `--rate 220` | 220 | 70.9 | 305 |
| kestrel-thin-tenants | `--rate 275` | 275 | 84.1 | 335 |

## Early forwarding

A relay that does not wait merges only what happens to arrive together. The raw readings are 48,000 bytes a round. Once
sources report 10 ms apart as much reaches the collector, headers included, and at 25 ms more. Grove sends 1 to 2.5% of that
in those two cases. At 25 ms its deadline passes for some sources, and its p99 is 8 ms longer.

Early forwarding nears raw volume (simulated):

| campus | options | B/round, into collector | B/round, all links | saved p99, ms |
| --- | --- | --- | --- | --- |
| kestrel | `--rate 40 --seconds 1 --spread-ms 0 --hold none` | 16,327 | 206,559 | 7.6 |
| kestrel | `--rate 40 --seconds 1 --spread-ms 2 --hold none` | 29,128 | 240,817 | 8.9 |
| kestrel | `--rate 40 --seconds 1 --spread-ms 5 --hold none` | 40,753 | 266,012 | 11.6 |
| kestrel | `--rate 40 --seconds 1 --spread-ms 10 --hold none` | 47,520 | 284,623 | 16.4 |
| kestrel | `--rate 40 --seconds 1 --spread-ms 25 --hold none` | 53,838 | 309,578 | 30.6 |
| kestrel | `--rate 40 --seconds 1 --spread-ms 0` | 271 | 106,584 | 7 |
| kestrel | `--rate 40 --seconds 1 --spread-ms 2` | 271 | 106,628 | 8.6 |
| kestrel | `--rate 40 --seconds 1 --spread-ms 5` | 268 | 106,554 | 11.8 |
| kestrel | `--rate 40 --seconds 1 --spread-ms 10` | 486 | 108,449 | 16.9 |
| kestrel | `--rate 40 --seconds 1 --spread-ms 25` | 1,335 | 136,743 | 38.8 |

## Long holding

One source stays connected and stops reporting, at 1,000 rounds/s. A relay that waits for it, with a window of 65,536
rounds, grows by 6 MB a second. Grove excuses the source and stays under 1 MB. With Grove's own window, waiting for all
would bound the memory, but stop every source that shares a relay with the stalled one on the way up. The loser's p99 counts only
readings that were saved at all.

Long holding grows memory (simulated):

| campus | options | largest relay, kB | saved p99, ms |
| --- | --- | --- | --- |
| kestrel-floors | `--seconds 1 --hold all --window-scale 100` | 8,268 | 18.8 |
| kestrel-floors | `--seconds 2 --hold all --window-scale 100` | 14,714 | 18.8 |
| kestrel-floors | `--seconds 4 --hold all --window-scale 100` | 27,016 | 18.8 |
| kestrel-floors | `--seconds 8 --hold all --window-scale 100` | 52,211 | 18.8 |
| kestrel-floors | `--seconds 1` | 939 | 36.1 |
| kestrel-floors | `--seconds 2` | 939 | 34.3 |
| kestrel-floors | `--seconds 4` | 939 | 31.4 |
| kestrel-floors | `--seconds 8` | 939 | 28.5 |

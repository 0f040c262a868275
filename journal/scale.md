# From 500 to 20,000 relays

**Question.** Do a relay's memory, the control traffic on a link and the collector's work for each round stay flat as the
campus grows, and is a failure routed around within 2 s at 5,000 relays?

**Method.** `bench/study/study.py CAMPUSES scale scale_at_max`. Every figure is simulated, from one run; [the study's page](../bench/study/README.md)
says what that leaves out. `campus-N` is `grove generate --relays N`, with 48 sensors a relay.
Processor times are real, from a machine that other work kept at a load of 20 to 150 on 32 cores, with the whole campus
sharing one core's caches. They varied by a factor of 2 or 3 between runs. They cover the leader's state machine and
consensus, and not TLS, the disk or the store of results.

Steady (simulated):

| campus | options | median relay, kB | largest relay, kB | control on a link, most B/s | B/round, into collector | leader CPU, us/round | saved p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| campus-500 | `--rate 40` | 8.5 | 54.3 | 336 | 230 | 539 | 8.8 |
| campus-5000 | `--rate 40` | 8.5 | 451 | 336 | 234 | 4,343 | 8.9 |
| campus-20000 | `--rate 40` | 8.5 | 1,867 | 336 | 237 | 23,043 | 8.9 |
| kestrel | `--rate 40` | 8.5 | 46.6 | 336 | 230 | 536 | 8.7 |
| kestrel-x10 | `--rate 40` | 8.5 | 56.0 | 336 | 2,298 | 5,165 | 8.5 |
| kestrel-thin | `--rate 40` | 17.7 | 56.0 | 229 | 165 | 563 | 173 |
| kestrel-x10-thin | `--rate 40` | 17.8 | 115 | 230 | 1,663 | 16,254 | 198 |

Full speed (simulated):

| campus | % of bound | median relay, kB | largest relay, kB | control on a link, most B/s | leader CPU, us/round | final p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| kestrel | 104 | 65.4 | 358 | 1,305 | 14.3 | 654 |
| kestrel-x10 | 104 | 65.2 | 600 | 1,280 | 173 | 646 |
| kestrel-thin | 131 | 61.0 | 307 | 429 | 9.6 | 2,136 |
| kestrel-x10-thin | 133 | 60.7 | 688 | 430 | 952 | 3,198 |

The busiest relay is the one with the most relays below it. The repair ends when a round that was due after the failure is
final. Its time is the virtual time plus the leader's.

The busiest relay loses power (simulated):

| campus | options | repair, virtual ms | repair, leader CPU ms | leader's longest call, ms | full plan, CPU ms | epochs | epoch, median B a link | epoch, most B on a link | largest relay, kB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| campus-500 | `--rate 40 --kill-busiest` | 246 | 11.5 | 4.8 | 3.2 | 1 | 6 | 26,159 | 173 |
| campus-5000 | `--rate 40 --kill-busiest` | 275 | 128 | 50.2 | 41.3 | 1 | 6 | 268,309 | 2,159 |
| campus-20000 | `--rate 40 --kill-busiest` | 370 | 846 | 424 | 251 | 1 | 6 | 1,088,680 | 8,924 |
| kestrel | `--rate 40 --kill-busiest` | 247 | 7.7 | 2.8 | 1.2 | 1 | 6 | 25,881 | 171 |
| kestrel-x10 | `--rate 40 --kill-busiest` | 248 | 116 | 48.0 | 27.5 | 1 | 6 | 21,444 | 160 |
| kestrel-thin | `--rate 40 --kill-busiest` | 867 | 20.9 | 7.1 | 17.6 | 1 | 11 | 35,010 | 168 |
| kestrel-x10-thin | `--rate 40 --kill-busiest` | 961 | 442 | 119 | 253 | 1 | 6 | 38,317 | 201 |

| what | does it stay flat? |
| --- | --- |
| a typical relay's memory | Yes. |
| the largest relay's memory | No, but it is small. A core relay keeps a route for each relay below it, and passes on their reports and orders: 9 MB during an epoch at 20,000 relays. |
| steady control on a link | Yes: 336 bytes/s at 40 rounds/s at every size, without headers. |
| control for an epoch | On most links. Beside the collector it is about 54 bytes for each relay of the generated campuses, 1.1 MB at 20,000. |
| bytes into the collector | They follow the number of its children in the tree: flat on the generated campuses, and tenfold on `kestrel-x10`. |
| **the leader's work for each round** | **No. It grows with the sensors.** At 40 rounds/s it takes 2% of a core at 500 relays, 17 to 21% at 5,000 (65% on thin links) and 92% at 20,000. `kestrel-x10` at full speed takes 94%, and `kestrel-x10-thin` would need 1.8 cores, which one thread cannot have. |
| repair at 5,000 relays | It meets the target: 0.4 s, and 1.4 s on thin links. |

## Why the leader's work grows

The ledger keeps a frontier for each sensor, and the leader checks and moves each one twice: when it proposes a partial, and
when that commits. It also walks the map of leases twice to find the floor. In a profile of `kestrel-x10` at 40 rounds/s, walking
maps and finding the floor took about twice as long as the frontiers. A flat list of leases is the first thing to try, but flat
work would need one frontier for a whole cover. `kestrel-x10-thin` at full speed takes 100 times the work of `kestrel-thin`
for each round, which is worse than linear. That run was not profiled.

At 20,000 relays the leader's longest call, during the repair, took 0.28 to 0.42 s. A relay takes 0.22 s of silence for a
failure, so real processes of that size may start one epoch after another. The simulator cannot show that. At 5,000 the longest
call took 0.04 to 0.12 s.

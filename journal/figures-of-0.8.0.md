# The figures of 0.8.0

**Problem.** Half of docs/performance.md, and all of the README's headline figures, were measured before the gateway and the store were rebuilt.
A mark on each would have left readers to guess which still held. So each was measured again or removed. `git show 5091236a:docs/performance.md` has the removed ones.

These runs used the programs of 5091236a, on 32 shared cores.

## Loggers at 40 rounds a second

Kernel links, 20 s of warm-up and 20 s measured, the campuses in turn. The load average was 8 to 32, these runs included.

| campus | mean wait, s | p99, s |
| --- | --- | --- |
| kestrel | 0.466, 0.464, 0.464 | 1.130, 1.130, 1.130 |
| floors | 0.467, 0.466, 0.466 | 1.130, 1.130, 1.130 |
| thin | 0.472, 0.470, 0.469 | 1.130, 1.130, 1.130 |
| buildings | 0.586, 0.567, 0.552 | 1.884, 1.786, 1.688 |
| tenants | 0.476, 0.474, 0.473 | 1.147, 1.130, 1.130 |

The earlier figures were from 8 cores of another processor, so the difference shows no gain.

## Line protocol

The median ratios to VictoriaMetrics are within 15% of the earlier ones, but for four tags: 2.3 against 3.1. The machine differs, and 0.7.0 was not run beside it, so that is not shown to be a loss.

## The second copy

| posts | one copy | two | two, through the backup |
| --- | --- | --- | --- |
| 5,000 lines, million readings/s | 2.46, 2.62, 2.67 | 2.29, 2.51, 2.57 | 2.02, 2.06, 2.21 |
| 100 lines | 0.53, 0.53, 0.54 | 0.50, 0.53, 0.55 | 0.26, 0.28, 0.40 |

At a load average under 4 the copy costs 4%. [An earlier try](gateway-hosts.md) gave 27%, with runs that differed by more than that. Forwarding small posts halves the rate, for a cause that was not looked for.

## What the manual gave for 0.8.0

These tables stood in docs/performance.md until 0.10.0.

`bench/gateway/intake_pauses.py` strikes each of two hosts three times, under load. The promise is 10 s.

| a host | intake pauses for |
| --- | --- |
| is killed, or returns with an empty disk | 2.0 to 2.2 s |
| is frozen or cut off | 5.0 to 5.2 s |
| returns at once with an old disk | up to 0.4 s |

One gateway polls 20,000 BACnet points on 200 devices every second with 0.30 cores, against a target of one: one run of `bench/gateway/bacnet.py`.

### Administering a portfolio

`bench/admin/portfolio.py --install` makes 1,000,000 sensors with a row each, 5,000 gateways and 12,000 relays. Only the replicas and one building run.
These are three runs on 32 idle AMD EPYC cores, but `grove install` ran at a load average of over 100.

| what | target | measured | |
| --- | --- | --- | --- |
| `grove import`, the first or a later one | 60 s, 2 GB | 13 to 26 s, 1.6 GB | met |
| `grove init` | 60 s, 2 GB | 15 to 16 s, 1.0 GB | met |
| the bundles | 300 MB | 292 MB | met |
| `grove apply` with a building more, which changes 7 bundles | 5 s | 4.3 s | met |
| `grove install` on 17,000 machines, 1% of them away, with a stand-in for ssh that takes 1 s | none | 306 s | |
| a gateway of 400 sensors, resident: at first; from 8 to 20 minutes. 14.4 MB are its program and libraries. | 15 MB | 17; 19 to 21 MB | **missed** |

`bench/admin/absence.py` cuts one of two such sites off for 604,800 rounds, as many as a week has seconds. Its rounds last 1 ms, and it kills the leader once.

| what | one run on that machine |
| --- | --- |
| the other site's complete rows in the first half: median; p99 | 0.3; 1.6 s |
| from an edit until the new segment's reading is saved | 0.3 s |
| a replica's log | 1 MB throughout |
| a replica's memory, which grows no less with no site away | from 39 to 53 MB |
| the absent gateway's memory; its disk | 210; 927 MB |
| from its return until its 241,920,000 readings are final and exact | 123 s |

### Across wide links

[`bench/gateway/wide`](../docs/dev/benchmarking.md#many-machines-with-real-gateways) ran troubled portfolios through real gateways with two copies, on 11 virtual machines whose speeds vary by up to a factor of 2.
Each size ran once, when a new leader still reset the campus. Machines lost power, up to all of Grove's at once, and gateways' and replicas' machines were destroyed. All 457 million acknowledged readings were in every replica's final results.

| p99 until saved, by round trip and loss each way | target | 12 ms, 0.1% | 120 ms, 1% | 600 ms, 2% |
| --- | --- | --- | --- | --- |
| 24,000 sensors on 21 cores, until a machine fails | 2.5 s | 1.8 s | 1.5 s | **4.5 s** |
| 100,000 on 23 cores, the same | 2.5 s | **4.0 s** | **2.8 s** | **3.6 s** |
| 300,000 on 54 cores, the same | 2.5 s | **2.8 s** | 1.5 s | **3.3 s** |
| 100,000, after the leader loses power | 3 s | **4.9 s** | **4.6 s** | **14 s** |
| 300,000, the same, with replicas of two cores | 3 s | **44 s** | **21 s** | **21 s** |

| the longest gap in a site's intake when a host is lost | promise | 12 ms | 120 ms | 600 ms |
| --- | --- | --- | --- | --- |
| 20 gateways at once, whose relays stay | 10 s | 6.4 s | 8.5 s | 8.5 s |
| the same, where the relays are lost too | 10 s | 6.7 s | **12 s** | **26 s** |
| 83 at once, on two cores; at 120 ms with the leader | 10 s | **27 s** | **16 s** | **30 s** |
| 250 at once, on seven cores; at 120 ms with a replica | 10 s | **12 s** | **139 s** | not run |

Bold figures are misses. At 300,000 sensors the gateways' retries kept the API from answering. They now back off, which has not been measured at that size.
[The journal](real-machines.md#the-portfolio-across-wide-links) has each fault.

### Bytes on disk

A series and round took 2.63, 3.04 and 3.15 bytes on floors, buildings and tenants, against a target of 3. Thirteen months of minutes and a week of rounds took 810 MB for 200 series,
which makes about 200 GB for 50,000, against a target of 500 GB.

# The final audit

Made by a non-author, with `tests/audit` on kernel links. The 32-core machine was shared with builds and other campuses: its
load average was mostly 70 to 400. Every run is listed. No run found a wrong sum in a result, but **four failed and one was stopped**.

## Runs

| run | commit | result | figures |
| --- | --- | --- | --- |
| `faults`, kestrel, 40 rounds/s, seed 3 | 40d1420 | passed | 216 faults, 595,986,480 saved, recovery 0.4 to 6.4 s, relay 11.2 MB, replica 198 MB |
| the same | c8f8432 | passed | 229 faults, 577,979,102 saved, recovery 0.2 to 11.9 s, relay 11.0 MB, replica 183 MB |
| `faults`, kestrel, 2,604 rounds/s, seed 5 | 40d1420 | **failed** at 102 s: the backlog kept growing | load 115; 5,729,279,066 saved and exact |
| the same, with more weight for its sources | 40d1420 | stopped at 4 minutes, unjudged, for the newer commit | recovered in 34.5 and 2.4 s |
| the same, with that weight | c8f8432 | **failed** at 185 s: the backlog did not drain in 120 s | load 392; 10,400,755,951 saved and exact |
| `doors`, scale 0.6, seed 4 | 40d1420 | **failed** after 6 good recoveries: `late` | load 346; 240 faults, 277,560 saved |
| the same | c8f8432 | **failed** in its first storm: `late` | load 403; 47,687 saved |
| the same, for only 2 minutes | c8f8432 | passed, as the load fell from 130 to 27 | 87 faults, 77,437 saved |
| `building-cut-off` | 40d1420 | passed | others waited 0.05 s at most |
| `collector-away` | 40d1420 | passed | recovery in 2.7 and 5.1 s, nothing refused |
| `dead-sensors` | 40d1420 | passed | final after 61.9 s |
| `stale-partials` | 40d1420 | passed | 17,327,325 saved, 537,534 fenced |
| `relay-returns` | 40d1420 | passed | 1,467,854 saved |
| `twice-the-bound` | 40d1420 | passed | 104.7% of the bound, fairness 0.982, memory growth 1.206 |
| `half-the-capacity` | 40d1420 | passed | 98.0% of the remaining bound, fairness 0.970, memory growth 1.098 |

**Half the bound.** In the first failure each thread of the audit's sources had run for about 16 s and waited 106 s for a
core, with no core idle and no epoch for 76 s. The kernel shares time between sessions, and all 11 threads were in one. The
second ran at 970 rounds/s when it failed; its threads' waits were not measured.

**Doors.** Both line-protocol gateways went on sealing and answering, but with `late`, while the other five segments were
saved to the last round. The audit posts one round a request, so we infer that it fell more than the 5 s lateness behind. A
second look at the records also gives `no-verdict`, since the audit discards `late` for a round that it retried, and
`verdict-order`, since a gateway refuses on the spot. The guarantees now say so.

Starvation explains these four, but does not prove that nothing else is wrong. So both were made again, with the same seeds and checks, once no builds were running:

| run | commit | result | figures |
| --- | --- | --- | --- |
| `faults`, kestrel, 2,604 rounds/s, seed 5 | e67a7b2 | passed | 161 faults, 39,668,003,013 saved, recovery 2.7 to 52 s, relay 11.8 MB, replica 305 MB |
| `doors`, scale 0.6, seed 4 | e67a7b2 | passed | 392 faults, 361,567 saved |

One fix followed, in e81e07a, the last change to the code. All three long runs were repeated on it, side by side:

| run | result | figures |
| --- | --- | --- |
| `faults`, kestrel, 40 rounds/s, seed 3 | passed | 235 faults, 578,728,439 saved, recovery within 0.8 s, relay 10.8 MB, replica 141 MB |
| `faults`, kestrel, 2,604 rounds/s, seed 5 | passed | 181 faults, 38,443,708,260 saved, recovery within 30 s, relay 11.3 MB, replica 327 MB |
| `doors`, scale 0.6, seed 4 | passed | 383 faults, 362,263 saved |

## One slow link

`tests/e2e/test_slow_link.py` cuts the main link of a three-relay ring from 0.4 to 0.04 Mbit/s under load. **It failed on
40d1420:** the link passed for silent, returned at its stated rate and was planned on again, 33 times in 90 s, and was never
named as slow. In c8f8432 a link that answers late gets more patience. It was then measured in 6 s and planned around in
12 s, and the rate passed 80% of the remaining bound, and 80% of the whole bound about a minute after the link was healed.

With the fix, 3,000 simulator seeds pass. The test's first draft demanded that the first report be `slow`. It now allows `down` before that, which still happens once.

## Changes to tests, checked

| change | finding |
| --- | --- |
| The simulator's 90 s deadline moves while a tenth of the bound is saved. | Weaker than it had to be. The bound would carry seeds 69110, 71499 and 73551 in 25, 32 and 77 s; they ran at 17 to 26% of it, and the last at 62 to 72%. Each has a long gap every 40 rounds, and seems to pay a round trip for credit at each. The guarantees now name that limit. The tenth holds only for workloads with gaps, and 80% for all others. |
| The simulator waits for a queued edit (seed 17666). | Justified and as strict: the wait has its own deadline, and the demands after it are unchanged. |
| The audit has more source threads. | Justified: the rate and the checks are the same. |
| A storm ends early at a backlog of 10^9 readings. | Justified by the sources' memory. The least number of faults and every kind are still demanded, and the same commit added the demand that the backlog drains. Storms at a high rate are shorter, so fewer faults overlap. |
| The overload scenarios' buffers grew from 256 KB to 2 MB in that commit. | The scenarios failed with both until the product was fixed. 256 KB has not been run since. |

## Promises that nothing checks

- Real power loss and clocks that differ: tests tear files and kill processes instead. They were run once on many
  machines ([performance](../docs/performance.md#many-machines)).
- The times given for elections and for noticing a failure, a campus at its limits of size, and upgrades between releases.
- On real processes, a slow link on a large campus, beyond its results being right.

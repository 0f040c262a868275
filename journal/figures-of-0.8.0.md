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

# The figures of 0.10.0, run by run

**Problem.** docs/performance.md mixed figures of 0.8.0 with single runs of 0.10.0, and had no earlier version or peer beside them. The older ones [have moved](figures-of-0.8.0.md).

Each section below ran on a fresh virtual machine of 32 AMD EPYC cores that did nothing else. The two builds took turns, and the figures are in the order of the runs.
No result was wrong, no run had a reset, and every run of the first three sections ended. All are shorter than the rules ask. Cores are those of relays + replicas + load and checker.

## The five campuses: dd4331c2 (0.9.0), 6eb52e5 (the first version) and ddc0ab11

The options were `--links kernel --rate max --warm-up 5 --seconds 8`. The machine had no AVX-512. Its cores waited for their host for 15, 432 and 122 s in the turns of the older versions, and for **1,969**, 83 and 47 s in those of ddc0ab11.
A dash is a run that was left out for lack of time.

| % of the bound | ddc0ab11 | dd4331c2 | 6eb52e5 | cores in the last run: ddc0ab11; dd4331c2 |
| --- | --- | --- | --- | --- |
| kestrel, uniform | 104.6, 104.1, 104.6 | 104.6, 104.4, 104.6 | 85.7, 82.8, 82.6 | 6.2+0.3+4.2; 11.7+0.4+4.8 |
| floors | 139.1, 134.1, 131.7 | 110.8, 103.4, 107.0 | 106.3, 94.9, 97.7 | 6.1+2.4+4.0; 7.2+5.2+3.8 |
| thin | 165.2, 165.1, 164.7 | 159.5, 163.8, 164.8 | 133.5, 133.6, 135.3 | 4.4+0.2+2.1; 5.5+0.2+2.5 |
| buildings | 141.2, 141.1, 142.5 | 143.4, 142.6, 148.0 | 114.2, 116.7, 114.3 | 2.8+0.3+0.8; 3.6+0.4+1.2 |
| tenants | 164.6, 164.8, 162.7 | 169.4, 163.8, 165.2 | 131.4, 133.3, 132.7 | 2.2+0.2+0.6; 4.2+0.2+1.2 |
| kestrel, room | 280.2, 278.9, 284.1 | 265.3, 169.6, 225.0 | | 6.6+0.3+7.0; 10.1+2.7+5.8 |
| floors | 312.0, 307.9, 308.9 | 150.4, 141.0, 138.5 | | 6.6+4.0+5.6; 5.3+6.2+3.0 |
| thin | 318.6, 322.6, 314.4 | 318.0, 320.9, 323.1 | | 4.0+0.2+2.4; 5.7+0.2+3.0 |
| buildings | 276.6, 285.1, 287.6 | 283.6, 281.6, - | | 3.1+0.3+0.9; 5.0+0.5+1.6 |
| tenants | 334.8, 338.1, 340.2 | 345.8, 347.4, - | | 2.9+0.2+0.8; 5.2+0.3+1.5 |
| kestrel, loggers, 20 + 10 s | 281.0, 366.2, 378.9 | | | |
| floors | 125.5, 306.0, 335.0 | 139.3, 122.9, - | | |
| buildings | 252.9, 275.9, - | | | |
| tenants | 403.9, -, - | | | |

Redis Streams made 599.3, 599.0 and 602.7 rounds/s on kestrel, and 5.41 three times on thin.

- The waits on thin with uniform values did not count as level in two runs of each of the two later versions, nor on floors in one run of dd4331c2.
- At full speed ddc0ab11 waits longer than dd4331c2 on two loads. The p99 is 0.44 against 0.29 s on kestrel with uniform values, and 1.25 against 0.71 s on floors with room values, at twice the rate.
- **A wrong guess: that one period of the slowest logger is enough to measure.** Four of those runs had an efficiency of 102 to 134%, which no link can keep up. The rate swings with a period of about 20 s, as the runs below show.
  The manual leaves out the runs of 10 s, but for 0.9.0's, which the leader limits.

## The work on the data path and the gateway: ddc0ab11, and that work on top of it

The later build had the changes of [gathering-and-splicing.md](gathering-and-splicing.md) and [forwarded-and-small-posts.md](forwarded-and-small-posts.md), with a prefetch and a skipping of beats that were not kept.

| | ddc0ab11 | later |
| --- | --- | --- |
| floors, room values, % | 307.1, 307.9, 311.6 | 313.0, 307.3, 309.8 |
| its cores | 6.5+4.1+6.1, 6.7+4.1+5.8, 6.5+4.0+5.9 | 5.3+4.0+5.9, 5.0+3.9+5.6, 5.3+3.9+5.7 |
| floors on 8 cores, uniform values, % | 84.1, 82.9, 89.3 | 92.7, 89.1, 90.1 |
| its p99, s | 1.54, 1.57, 1.69 | 1.43, 2.59, 1.44 |
| *wide*, million records/s | 24.6, 25.5, 22.5 | 23.5, 25.9, 25.4 |
| its replicas' cores | 13.6, 14.4, 13.0 | 11.7, 12.0, 12.1 |
| its leader's loop, busy | 0.82, 0.82, 0.82 | 0.83, 0.85, 0.84 |
| posts of 100 lines, times the peer's rate | 1.07, 1.08, 1.02 | 1.06, 1.31, 0.97 |
| 1,000 lines | 1.86, 1.99, 1.87 | 1.96, 2.01, 1.84 |
| by sensor | 1.77, 2.00, 1.77 | 2.49, 1.73, 2.15 |
| 5,000 lines | 2.93, 2.85, 2.84 | 2.92, 2.92, 2.81 |

The gains in cores are clear, while the ranges of all rates overlap. The manual's other four shapes of posts are from an earlier build of 0.10.0. The clients did not fit in the time. These are single runs of the later build:

| run | result |
| --- | --- |
| kestrel and thin, uniform values | 104.9 and 163.3% |
| floors with loggers, 30 + 30 s | 279.4%. From 20 s on, each 10 s gave 340, 234, 349 and 254%. |
| *wide* with its data in memory | 26.4 million, so the disk is not the limit |
| a trial that sizes frames by the allowance | Floors with room values made 316.2% on 14.0 cores. Kestrel made 104.9%, and thin 160.9%. |
| a trial in which the lab's wires keep bursts whole | Floors on 8 cores made 89.4%. |

## The portfolio: dd4331c2, and 58880a93 with the change of 33ec27c4

The manual has the commands. The later build lacks only the last fixes of restores and tags, and it still skips beats. Its cores waited for their host for 94, 39 and 50 s in its turns, which were also four times as long, against 2 to 4 s.

| | dd4331c2 | later |
| --- | --- | --- |
| full speed, % | 32.1, 30.1, 31.8 | **86.3, 125.7, 126.3** |
| its p50 until saved, s | 3.3, 3.0, 3.4 | 6.9, 4.8, 4.7 |
| its p99, s | 4.2, 4.3, 4.4 | 8.5, 6.1, 5.9 |
| its longest turn, ms | | 204, 152, 171 |
| its largest relay, MB | 144, 119, 140 | 197, 207, 209 |
| its largest replica, MB | 1,604, 1,564, 1,568 | 1,271, 1,289, 1,309 |
| calm: p99, s | | 1.343, 1.294, 1.311 |
| its longest turn, ms | | 52, 38, 43 |
| its cores of relays | | 5.81, 5.34, 5.48 |
| its cores of replicas | | 0.53, 0.47, 0.46 |
| troubled: p99, s | | 1.360, 1.311, 1.327 |
| after the leader's death, s | | 1.376, 1.360, 1.343 |
| its longest turn, ms | | 108, 117, 133 |
| its storm of 13 s drains in, s | | 1.69, 1.48, 1.49 |
| its readings resent, with outages and crashed gateways | | 18,110, 25,231, 15,460 |
| its cores of relays | | 6.53, 5.98, 6.32 |
| its cores of replicas | | 0.57, 0.53, 0.60 |
| calm and troubled: the largest relay, MB | | 129 to 136 |
| the largest replica, MB | | 1,083 to 1,140 |

The first troubled run was the later build's first on that machine, and it had no pause. [Where the time goes](where-the-time-goes.md#in-0100) discusses the rate at full speed.

The same build ran each of these once, with loggers, for 20 + 40 s. The first three ran side by side.

| campus | % | each 10 s | efficiency, % |
| --- | --- | --- | --- |
| thin | 284.5 | 330, 232, 349, 227 | 83 |
| buildings | 257.1 | 268, 267, 237, 256 | 82 |
| tenants | 317.1 | 399, 268, 366, 235 | 89 |
| kestrel | 330.6 | 367, 252, 384, 319 | 104 |

## An earlier comparison: 39b3b02c and 3b149a5e

These were three short runs in turn, a little before ddc0ab11. The later build's runs waited more for the host.

| | 39b3b02c | 3b149a5e |
| --- | --- | --- |
| the portfolio at full speed, % | 199, 203, 201 | 209, 210, 214, with about 2 more cores |
| *wide*, million records/s | 19.6, 18.5, 18.6 | 22.4, 25.1, 19.2 |
| floors, room values, % | 309, 310, 311 | cut off, 311, 277, on 17 cores |
| troubled: p99, s | 1.39, 1.33, 1.38 | **did not end**, 1.33, 1.46 |
| its longest turn, ms | | 108, 140 |

The run that did not end showed "ending, 0 saved" at 108 s, and its results went unchecked. A stall from a thin control parent has been found and mended since, in 33ec27c4.
On another machine, *wide* made 27.0, 27.9 and 22.6 million at about that time.

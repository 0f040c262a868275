# What the fixes cost in speed

Release 0.4.0 (da1ef8c) and 39d74ef, which is 0.7.0 but for its last mends, ran in turns on one AMD EPYC machine with 32 cores, three runs each. All used
`grove bench --values room --warm-up 5 --seconds 10`, with links paced by the nodes. No result was wrong. The runs are short.

| load | figure | 0.4.0 | 39d74ef |
| --- | --- | --- | --- |
| kestrel, `--rate max` | share of the bound | 323, 324, 323% | 324, 324, 324% |
| | p99 to saved | 270, 287, 274 ms | 283, 274, 279 ms |
| kestrel-thin-tenants, `--rate max` | share of the bound | 349, 347, 347% | 349, 347, 347% |
| | p99 to saved | 909, 909, 918 ms | 926, 926, 918 ms |
| kestrel, `--rate 40 --loggers 0.1,1,1,2` | mean to saved | 467, 464, 463 ms | 464, 462, 463 ms |
| | p99 to saved | 1,130 ms in each | 1,130, 1,114, 1,114 ms |
| kestrel-thin-tenants, the same loggers | mean to saved | 468, 470, 466 ms | 472, 468, 471 ms |
| | p99 to saved | 1,130 ms in each | 1,130 ms in each |

Loggers on full links, senders' row digests and held values were not compared. [Held values with extremes](bugs/many-held-sensors-with-extremes.md) have a limit.

## From 0.7.0 to 5752d63

Local surveys, slices and the rest, in turns with d6dac6b, three runs each of `grove bench --rate max --values room --warm-up 5 --seconds 8`. No result was wrong.
The host took up to 275 processor-seconds from a run, and least from the last, which explains the spread. Kestrel's median is 3% lower, and that is not settled.

| campus | share of the bound, 0.7.0 | 5752d63 | p99 to saved, 0.7.0 | 5752d63 |
| --- | --- | --- | --- | --- |
| kestrel | 321, 336, 323% | 313, 306, 322% | 315, 483, 508 ms | 385, 664, 303 ms |
| kestrel-floors | 190, 214, 230% | 211, 217, 298% | 565, 463, 418 ms | 451, 459, 328 ms |
| kestrel-thin-tenants | 344, 343, 346% | 348, 346, 348% | 942, 918, 926 ms | 918, 909, 909 ms |

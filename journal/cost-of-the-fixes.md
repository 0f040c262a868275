# What the fixes cost in speed

Release 0.4.0 (da1ef8c) and 4120e9e ran in turns on one AMD EPYC machine with 32 cores, three runs each. All used
`grove bench --values room --warm-up 5 --seconds 10`, with links paced by the nodes. No result was wrong. The runs are short, and later fixes are not in them.

| load | figure | 0.4.0 | 4120e9e |
| --- | --- | --- | --- |
| kestrel, `--rate max` | share of the bound | 323, 323, 324% | 323, 324, 324% |
| | p99 to saved | 270, 283, 274 ms | 287, 283, 283 ms |
| kestrel-thin-tenants, `--rate max` | share of the bound | 346, 344, 345% | 348, 347, 347% |
| | p99 to saved | 909, 918, 926 ms | 934, 909, 909 ms |
| kestrel, `--rate 40 --loggers 0.1,1,1,2` | mean to saved | 463, 464, 464 ms | 464, 463, 464 ms |
| | p99 to saved | 1,130 ms in each | 1,130, 1,114, 1,130 ms |

Held values and extremes, where the collector now keeps each provisional repeat, were not measured.

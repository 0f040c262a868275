# Waves are added up once, into folds

**Problem.** Final rounds of a log with waves should read within twice the time of lockstep. They took 3 to 9 times as long. With
loggers of 0.1, 1, 1 and 10 s, at 40 rounds/s:

| for each round | records | partials | new covers | bytes |
| --- | --- | --- | --- | --- |
| kestrel-floors, lockstep | 846 | 4.4 | 2.7 | 2,478 |
| kestrel-floors, loggers | 889, and 1,716 in waves | 22.6 | 21.2 | 13,392 |
| kestrel-thin-tenants, lockstep | 48 | 1.0 | 0 | 194 |
| kestrel-thin-tenants, loggers | 49, and 318 in waves | 1.3 | 0.3 | 1,485 |

We had expected the [sheets](scattered-rounds.md) to be the cost. They were a tenth of it, and the rest was decoding.

| option | | |
| --- | --- | --- |
| Faster decoding | A new cover looked each series up in up to 64 others, a third of the read. One pass over each is kept. What is left is spread thin, and 3 to 8 times the records cannot decode in twice the time. | built, not enough |
| Rewriting the log | Replicas compare and mend their logs byte for byte. | not built |
| Folds | The summaries already decode each entry once on every replica. The same pass now adds it to blocks of about 65,000 cells, and stores each as one partial. | chosen |

A fold is as of an entry, and a reader adds the later ones. So it needs no finality: when 64 MB of blocks are open, the oldest is
stored, and a device that is minutes late costs only its own chapters. Folds stand or fall with the summaries' mark. Blocks with
few waves are not stored, and after 4,096 rounds without a wave none is begun, so lockstep pays nothing. Rounds that were open at a restart
get no fold, and are read through sheets.

## Figures

4,000 rounds through `/v1/sums`, in ms, the median of three replicas with empty caches. One log each, on two quiet machines of 8 cores,
one for lockstep and one for loggers. Their speeds may differ.

| | lockstep, before | with faster covers | loggers, before | with both | loggers' data directory, MB: before, after |
| --- | --- | --- | --- | --- | --- |
| kestrel-floors | 432 | 182 | 4,088 | 160 | 54.8, 69.7 |
| kestrel-thin-buildings | 67 | 44 | 223 | 36 | 11.1, 12.1 |
| kestrel-thin-tenants | 41 | 24 | 167 | 27 | 6.4, 6.8 |

Lockstep has no folds, so its gain is that of the covers alone. On kestrel-floors with loggers, one round fell from 977 to 23 ms, and 400 rounds
from 2,429 to 41. So ten times the rounds cost four times as much. Every row as JSON takes 1.8 s, against 1.7 s in lockstep.

One minute of 72,000 sensors in 750 series through one gateway, 0.5% late and 1% dead, reads whole in 2.8 s as JSON, with the exact count.

**The price** is the disk in the last column, and up to 64 MB on every replica.

## What misses

At 7,800 rounds/s of 840 series, 10 s of lateness are 1.3 GB of sums. Blocks leave memory before their waves come, so few rounds get a fold, and each
sheet decodes the chapters of every shift again. A follower does not keep up. Decoding a sheet's own chapters ahead, and not those that follow in the log, took
4,000 such rounds from 1.8 to 1.1 s, which is half the rate needed. Mending it needs waves that can be decoded apart, or blocks that are added to on disk.

# Reading at full size

**Problem.** [queries-beside-peers.md](queries-beside-peers.md) left four misses: a portfolio's rankings and tables, the rate beside VictoriaMetrics, the times beside
DuckDB, and catching up. The first two are now met. The third is met only for repeated queries, and the last hardly moved.

## The verdict

39b3b02c and the code after these changes ran in turn, three times each, on 32 AMD EPYC cores. Each run had all benchmarks side by side, with four cores for each
server, so they shared the memory's bandwidth. The driver is `bench/store/verdict.py` on the branch `s3-reads-bench`. **In the second run of the new code the host withheld
336 processor seconds,** against 0.2 to 17 in the other five runs, and its waits show that.

| | before, runs 1, 2, 3 | after, runs 1, 2, 3 |
| --- | --- | --- |
| portfolio, p99 in ms: a ranking | 5,260, 5,388, 9,397 | 212, **14,867**, 174 |
| a city's table | 3,847, 4,333, 8,480 | 84, **9,697**, 36 |
| the worst of a site's three kinds | 34, 42, 71 | 36, **1,652**, 29 |
| with every query refusing the caches: a ranking | | 886, 18,572, 530 |
| the same: a city's table | | 196, 12,660, 99 |
| p99 of saving in ms, without readers / with them | 82 / 128, 81 / 107, 137 / 104 | 116 / 121, 319 / 397, 108 / 101 |
| the replica's processor seconds in 30 s | 77, 80, 90 | 36, 50, 30 |
| queries/s over VictoriaMetrics's, at 50 and 200 readers | 0.07 to 0.10 | 3.0 and 2.6, 1.8 and 1.4, 2.5 and 2.4 |
| the same with the caches of both off | 1.5 to 1.8 | 3.2 and 2.8, 4.0 and 5.1, 3.3 and 3.3 |
| catch-up of 1 GB as a share of `cp`, three times a run | 19 to 24% | 24 to 29%, 17 to 19%, 24 to 26% |

Grove answered 86,000 to 89,000 queries/s from its cache, and 4,300 to 5,100 without. Nearly all of that load's 1,040 different queries come again and again, for both servers.

| geometric mean over DuckDB's time, median of three: before / after | 1,000 series, 25 ms | 50,000, 1 s | 10,000, 60 s | 2,000, 13 months |
| --- | --- | --- | --- | --- |
| processor, caches refused | 0.62 / 0.41 | 0.74 / 0.47 | 1.13 / 0.64 | 0.56 / 0.38 |
| wall, caches refused | 0.80 / 0.59 | 1.12 / 0.58 | 1.55 / 0.89 | 0.88 / 0.68 |
| wall, from the disk | 1.09 / 0.70 | 1.12 / 0.64 | 1.23 / 0.77 | 0.59 / 0.64 |
| wall, repeated | 0.74 / 0.17 | 1.01 / 0.12 | 1.43 / 0.17 | 0.86 / 0.14 |

DuckDB has no cache of answers, so the last row compares unlike things. Without caches these kinds are still slower by the wall: one round of all series (2 to 4 times), the top 10
by mean (up to 5), ragged rankings in two shapes (1.5 to 2), one building in one shape (up to 1.3), and the export (1.4 to 1.8, at half to three quarters of the processor time).

On 600 generated queries in five formats, the answers were equal byte for byte to 39b3b02c's, both on blocks that it had written and on new ones.

## What each change gained

These figures are single runs on a machine with a load of 100 or more, in processor ms unless they say otherwise. Changes in one row were not timed apart.

| change | query | before | after |
| --- | --- | --- | --- |
| Chunks begin with their newest cell, Rice codes unpack in vectors, and sums are taken from columns | the last round of 50,000 series | 316 (idle machine) | 125 |
| | the top 10 of them with ragged ends | 452 (idle machine) | 170 |
| Times, decimals and small statistics by quicker ways, labels only for written rows, and fewer passes in a selection | 10,080 rows of one series | 11.3 | 4.8 to 8.2 |
| | the top 10 of 10,000 series | 5.3 | 3.5 |
| | a million rows of 10,000 series | 863 | 590 |
| The cache of blocks' sums | the last round of 10,000 series, repeated | 24 | 4.3 |
| A page decodes the next pages' rows into that cache | a million rows of 50,000 series | 1,536 with the old row writer | 615 |
| That cache, memory counted by groups, and short readers first | the portfolio's ranking, median and p99 in ms | 658, 2,652 | 35, 365 |
| The cache of answers | a query of `dashboards.py peer` (idle machine) | 0.45 | 0.044 |
| Idle turns help a query | ragged top 10 of 50,000 series: wall against processor (idle machine) | equal | 94 against 178 |
| The disk is asked for many pages at once | one round of 10,000 series from the disk, wall | 525 to 729 | 157 to 169 |
| An idle stream passes a barrier every 125 ms and not every 30, and readers wake without a lock | | 60% of the portfolio's profile was waking threads | not timed alone |
| Windows are planned with 64-bit divisions, from the first level that can fit | | about 12% of a site's day | not timed alone |
| Blocks are written out while they arrive | catch-up (idle machine) | 21% | 24% |

## Choices

**Newest first.** A column decodes only from its start, and dashboards read its end. Storing the predictor's last state would allow both directions, at about 6 bytes a column.
Shorter chunks cost 7% of the disk. Reversing costs nothing but one byte in a chunk of under 128 cells. It does nothing for a round in the middle of a chunk.

**A cache of blocks' sums, and not of decoded cells.** Once decoding was quick, half of a wide query was copying and checking one page for each series, 1.2 µs from memory. No decoder
changes that. Decoded cells for a ranking's slots would take 300 MB, and its sums take 120 kB for each range. Keyed by a block that never changes, they need no invalidation, and a
window that moves on pays only for its ends.

**A cache of answers as well.** VictoriaMetrics takes 0.12 ms a query from its cache, and 2.7 without. Twice its rate leaves 0.06 ms, in which not even the rows of a site's day can
be formatted. Live dashboards with `last` never use this cache, so the portfolio's figures owe it nothing.

**Not built:** mapping the blocks, which would save the copy, but turns a disk's error into SIGBUS; and a cache of selections, which would save about 8 ms at 50,000 series.

## Wrong guesses, and what is left

- The last journal blamed the decoder for the portfolio's 8 s. With the new decoder the p99 was still 2.7 s, and a city's table waited 2.1 s. Each ranking reserved memory for 50,000 rows, though it has 10, so rankings
  and tables passed one at a time. Later, among 160 exports and rankings, a city's table waited 11.6 s for the exports' memory. Long answers now have three sizes, each with its own. In the same crowd the table then took 62 ms at most, and a site's minute 4 ms at the median and 0.3 s at most.
- It also blamed the taker's syncs for the slow catch-up. A profile shows the giver's event loop as the busiest thread, with 0.56 s for 489 MB: a third copies, the rest is TLS and the kernel. The taker's loop takes 0.33 s, and its
  writer 0.16 s. Half of `cp` needs a connection and threads of its own for blocks, or two givers at once.
- The benchmark's history keeps only its last 600 rounds and one day of minutes. With a week of rounds and 13 months of minutes, a ranking has up to seven ranges to read and not two, and those of minutes change each minute. That was not measured.
- One round of all series cannot match a table that is sorted by time without a second copy. An export formats its rows on one thread, and 40% of that is three shortest doubles.
- Nothing new is refused. A page ends after 32 million cells, about 4 s. One window with `hours` over 13 months of 50,000 series has no pages, and took 5.8 s. The replica's peak was 873 MB among those 160 readers, from 422.

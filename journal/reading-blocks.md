# Reading results from blocks

[blocks.md](blocks.md) has the store. These are the decisions that moving the readers to it needed.

## Times against 0.7.0

`bench/results/two_builds.py` gives both builds the same load on real processes, and checks that their answers are equal byte for
byte, except for `/v1/latest`. Times are ms through HTTP, 0.7.0 / blocks, as the median of four alternating runs after a first one. So
0.7.0 has its cache of the decoded log, which blocks lack. The machine had a load of about 60 on 32 processors.

| query | 4 series × 100,000 rounds | 1,000 × 10,000 | 10,000 × 2,000 |
| --- | --- | --- | --- |
| latest of one series | 0.5 / 0.5 | 1.0 / 0.9 | 4.8 / 4.1 |
| latest of all | 0.3 / 0.3 | 2.7 / 2.8 | 25 / 24 |
| one series, raw | 386 / 286 | 37 / 37 | 838 / 14 |
| one series by minutes | 1.6 / 1.0 | 11 / 2.3 | 39 / 7.0 |
| one series by 61 rounds | 36 / 21 | 147 / 2.9 | 1,251 / 7.4 |
| a building by minutes | 1.5 / 1.2 | 12 / 3.6 | 47 / 13 |
| the campus by minutes, with ragged ends | 1.5 / 1.4 | **12 / 35** | **44 / 248** |
| a total of each series, with ragged ends | 1.0 / 0.9 | **6.8 / 32** | **59 / 140** |
| an old round of all series | 0.4 / 0.5 | **3.8 / 9.9** | **35 / 91** |
| up to 500,000 old rows in pages of 10,000 | 747 / 504 | 1,178 / 1,426 | **1,808 / 4,371** |
| the same in pages of 100,000 | 636 / 412 | 957 / 1,014 | 1,048 / 1,399 |
| the same as a stream | 680 / 445 | 971 / 1,037 | 1,019 / 1,212 |
| missing sensors of an old round; 0.7.0's first time took 0.8, 23 and 34 | 0.3 / 0.8 | **0.8 / 7.0** | **3.3 / 66** |

**Queries over all series that cut a minute are still 2 to 6 times slower.** Each ragged end decodes half a chunk of every series, which
a profile put at 45 to 65% of the time. The campus by whole minutes took 45 ms at 10,000 series. Chunks of 128 cells should take a quarter
of that decoding, but cost 7% more disk, which would put the portfolio over 3 bytes a series-round. Threads and vectors cost none, and are untried.

One series' time still grows by 0.4 ms for each 1,000 others, as in 0.7.0, since `Selection` looks at every series' tags.

### Subtotals in the tail

I expected the chunks to be the slow part. At first it was the tail: a series' cells are a list from the newest back, so a window
walked all that was not flushed, up to 3 million cells. A series now gets a subtotal at the end of each slot of level 1, which readers take or pass over.

| ms, by this change alone | before | after |
| --- | --- | --- |
| a total of 4 series | 19 | 0.9 |
| a total of 1,000 series | 180 | 40 |
| the newest 500,000 rows of 1,000 series, in pages of 10,000 | 3,349 | 1,180 |
| a total of 10,000 series, whose tail has few rounds | 228 | 350, on a busier machine |

It costs one more addition for each cell that is appended, which I did not time. I tried neither a smaller tail, which multiplies flushes and
syncs, nor making each subtotal from the list, which would miss the cache on the leader's thread.

## The names of missing sensors

They were only in the log, which is now cut. Only the last of these was built.

| way | for and against |
| --- | --- |
| name them only while the log lasts | It breaks the manual, and keeps the old decoders. |
| a second store | Flushing, copying, backup and retention would each need two manifests to agree. |
| a cell for each sensor and round that is missing | A sensor that reports every 15 minutes costs 899 cells for each reading. |
| a bit mask for each series and round | Sums of masks carry when a row and a supplement cover the same sensor. |
| **a cell for each rectangle of sensors and rounds that was heard** | There are about as many as a partial has runs and named skips, so a round still costs the leader nothing for each sensor. |

Two rectangles can start in one cell, so their sizes are its extremes, which keep both. Waves get one mark for each series and 16 rounds. The
price: beside late senders, a sensor that returns soon after a round may be counted in it and not named. The marks' bytes were not measured.

## Resuming a stream of complete rows

Each series goes at its own pace, so one round no longer says where a reader is.

| way | for and against |
| --- | --- |
| resume from the least round, and let the client drop repeats | With a site away for a week, each failover reads that week again. Plain readers of events get rows twice. |
| name a log index | Replicas keep no history of completeness, and work it out at different entries. |
| **put every group's round in the id** | It is exact on any replica. 15,000 sites that are each up to a minute behind fit a request's head. |

So that ids stay a small share, an event holds up to 256 KB of rows.

## Long and short queries

Turns shared the processors fairly, but two queues stood before them: 32 slots, and memory that was reserved as if every query read all
series. The slots are gone, memory follows the selection, and long and short queries each have their own. Among 40 readers of long pages
on four processors, `/v1/latest` took a median of 1,515 ms in 0.7.0, and takes 5.5 ms, or 46 at most. The two changes were not timed apart.

# Queries beside DuckDB and VictoriaMetrics

**Problem.** [blocks.md](blocks.md) timed the store's library, and found it 2 to 4 times quicker than DuckDB. Users do not call the
library. Through HTTP the same store was 0.8 to 6.3 times DuckDB's processor time, and a portfolio's dashboards got no answer at all.

**Method.** `history_bench` writes a history straight into a stopped replica's blocks, and gives the peers the same cells. `peers.py` and
`dashboards.py` then ask real processes, pinned to the same four processors, and compare the answers. DuckDB gets two sort orders and
rollups, and its best table and number of threads counts. The machine had a load of 90 to 160 on 32 processors from other work, so
**wall times say little, and processor times are perhaps twice an idle machine's.** Each figure is from one run.

## An index of tags

A selection looked at every series' tags, and for a tag outside `group_by`, such as a room's building, it copied every sensor's tags.
`SeriesIndex` now keeps each tag's lists for as long as the campus lasts. It is built by the first reader that asks, so that
the thread that saves readings pays nothing for it.

| processor ms at 50,000 series, by this change alone | before | after |
| --- | --- | --- |
| one series' last 60 rounds | 20 | 0.34 |
| one series by 5 minutes | 21 | 0.20 |
| a building by 5 minutes | 211 | 0.26 |
| a dashboard's query among 10,000 series | 54 | 1.0 |

With it, [performance.md](../docs/performance.md#reading-and-storing) has means of 0.56, 0.57, 1.02 and 0.58 of DuckDB's processor time, where they
were 0.81, 6.3, 2.1 and 0.83. `two_builds.py` found the answers equal to 0.7.0's byte for byte.

A cache of whole selections was the other way. It would be cold for each of 2,500 sites in turn, so I did not build it.

## Retention was late

Once, under load, a replica with a retention of 2 s still had its rounds after 14 s. Partitions span an eighth of the retention by the
clock, and at least 64 rounds. That test imports 200,000 rounds, so one flush wrote and synced 3,130 files, and retention waits for the
flush. A year's import under a day's retention would do the same. Partitions of rounds that the campus has passed may now grow with
the tail, and that import takes about 32 files. I counted the files in a unit test, and did not see the delay itself again.

My first fix went by the retention's horizon, and dropped blocks by their last cell. Both depend on when upkeep runs, and the test that
replicas write equal files failed. The fix that stayed goes only by the log.

## Three bytes on thin campuses

| bytes a series-round, with rollups | buildings | tenants |
| --- | --- | --- |
| today | 3.04 | 3.15 |
| chunks of 1,024 cells | 3.01 | 3.12 |
| a perfect predictor and coder, without rollups | 2.86 | 2.96 |

In a model of the column coder, the best Rice parameter gained 0.001 bytes, and the best of all predictors over the whole chunk 0.007.
So all three together still miss, and longer chunks double the cost of reading one round. I changed nothing. Buildings would need an
arithmetic coder. Tenants cannot get there, since rollups add 0.03 bytes to noise that takes 2.96.

## Rooflines, causes and planned changes

The limits are my estimates for one processor at 2.1 GHz. A request costs 30 µs of system calls. A cell is two Rice codes and their
predictions, 3 ns, and reading and checking its 2.7 bytes takes 0.5 ns. A row of text is three shortest doubles and five integers, 150 ns.

| at 50,000 series | work | limit, ms | now | cause, by profile | planned change |
| --- | --- | --- | --- | --- | --- |
| one series' last minute | 260 cells, 60 rows | 0.04 | 0.34 | spread thinly; the read barrier wakes two threads | none |
| one series, raw | 1,800 rows | 0.3 | 4.0 | not profiled; each row formats its time anew | keep the text of the minute |
| a building by 5 minutes | 600 cells | 0.04 | 0.26 | | none |
| the last round of all | 13 million cells, 50,000 rows | 54 | 430 | 53% decodes the cells before the wanted one, 13% reads pages | pass over them in one loop, with two sums in place of the predictions; then spare turns |
| top 10 by mean | 1.5 million cells | 6 | 99 | 41% decoding; labels are made for all groups | the same decoder; labels only for rows that are written |
| top 10 with ragged ends | 23 million cells | 80 | 610 | as for the last round | the same |
| export of a million rows | 6 million cells | 170 | 3,600 | each of ten pages decodes every chunk from its start, and selects and labels again | the same, and keep a page's table for the next page |

An old round of all series, windows that cut a minute, `missing` and paged exports, which all got slower than in 0.7.0, have this one cause:
at 10,000 series they take 79, 179, 77 and 3,470 ms against 30, 31, 4 and 1,520, and
each decodes half a chunk of every series. DuckDB pays for that with a second copy in order of time, which 3 bytes a cell leave no room for.

| other gaps | cause | planned change |
| --- | --- | --- |
| Saving at full speed | Of a replica's processor time with 840 series, 53% is merging, 26% flushing and 18% the log's thread. Encoding alone is 53%, and tries eight predictors on 192 values of each column. One thread flushes, and sources wait for it. | Choose the predictor from fewer values; flush ranges of series on several threads. |
| Short queries among many long ones | A reader yields for at most 50 ms, so with over 10 long ones for each turn, a short one queues behind them. Read from the code. | Let short ones always go first, and keep a share of turns for long ones. |
| Catching up, 25% of `cp` here | The taker checks, writes and syncs on one thread, with 4 MiB asked ahead, so the link idles during each sync. Read from the code. | Sync on another thread. |

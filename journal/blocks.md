# Results in blocks by series

**Problem.** The log is in order of rounds. A week of one series among 10,000, by 10 minutes, took 1.5 s where DuckDB took 10 ms. Late
readings took 13 bytes a record for ever, and an empty replica needed 4.6 hours for each day kept. [blocks.md](../docs/dev/blocks.md)
describes the store that replaces this. The plan for [the switch](#the-switch) is at the end, and [switch-to-blocks.md](switch-to-blocks.md) says how it went.

**Method.** `bench/store`, with room values. The machine, a Xeon at 2.1 GHz with 32 processors, had a load of 26 to 63 from other
work. Each figure is from one run. Sizes are exact, and times are rough: a second run of one shape moved CPU times by up to 2
times, and one wall time by 27.

## Roofline

| what | limit | reached |
| --- | --- | --- |
| bytes a series-round, with a perfect predictor: kestrel-floors, thin-buildings, thin-tenants | 2.48, 2.86, 2.96 | 2.60, 3.02, 3.12 |
| decoding a cell: two Rice codes and a division, which I put at 20 cycles | 10 ns; perhaps 2 with vectors | 26 ns |
| finding a series in a block: three or four pages of 4 KiB from the page cache | about 5 µs | 40 µs for a whole query of 60 rows |
| a week of one series: 10,080 cells and 1,008 rows of text | about 0.2 ms | 0.6 ms |
| copying 829 MB between folders | 0.95 s, by `cp` and `sync` | 1.10 s |

## The format

Bytes a series-round, for series of 24 sensors, without rollups. Parquet is DuckDB 1.5.1's: sorted by series, version 2, zstd, no dictionary.

| series × rounds | blocks | Parquet, with our spread in place of the squares | Parquet | DuckDB's own |
| --- | --- | --- | --- | --- |
| 1,000 × 72,000 | 2.68 | 2.85 | 3.67 | 4.27 |
| 10,000 × 10,080 | 2.68 | 2.96 | 3.78 | 4.70 |
| 50,000 × 1,800 | 2.69 | 3.37 | 4.31 | 8.18 |

So most of the gain is the spread, which any format could hold, and our own coding adds 6 to 20%. Parquet would leave no margin under
3 bytes. It also gives no manifest, tail or additive merge, which are most of the code. I did not time Parquet's reads, or try
RocksDB: it would need this same codec for its values, and replicas could not mend each other by file.

| cells in a chunk | 64 | 128 | 256 | **512** | 1,024 |
| --- | --- | --- | --- | --- | --- |
| kestrel-floors, bytes | 2.98 | 2.78 | 2.66 | **2.60** | 2.57 |

Reading one round decodes half a chunk, so many series want short chunks and few want long ones. Readers take any length, so the
writer could choose by the number of series. That is untried.

| campus, with rollups | lockstep | four loggers, each 10 rounds later |
| --- | --- | --- |
| kestrel-floors | 2.63 | 2.63 |
| kestrel-thin-buildings | **3.04** | **3.04** |
| kestrel-thin-tenants | **3.15** | not run |

**The last two miss 3 bytes.** Rice codes and the predictor's lag cost about a bit a cell over the limit. Thin-buildings would need longer
chunks and a better coder, and thin-tenants has only 0.04 bytes to spare in theory.

**13 months of the portfolio take about 180 GB.** A hundredth of it, 475 series with its metrics and extremes, was written for a whole week:
811 MB of rounds (2.82 bytes each), 16.8 MB of minutes (3.50), 0.54 MB of hours and 0.04 MB of days. Times 100, with 396 days for all but
the rounds, that is 81 + 95 + 3 GB. The whole portfolio took 2.84 bytes over 1,200 rounds. Real values will take more: house.csv costs
the log 1.5 times what room values do ([record-coding.md](record-coding.md)). None were run here.

## Queries

`bench/store/peers.py`: wall ms of Grove on one thread / DuckDB on the better of one and four, with a warm cache. All answers were equal.
These are calls of the library, without HTTP, and most of DuckDB's small times are its fixed 2 ms.

| query | 1,000 × 25 ms | 50,000 × 1 s | 10,000 × 60 s | 2,000 × 1 h, 13 months |
| --- | --- | --- | --- | --- |
| one series' last 60 rounds | 0.04 / 4.2 | 0.04 / 2.6 | 0.04 / 2.2 | 0.04 / 1.8 |
| one series, raw | 13 / 40 | 0.28 / 3.0 | 1.8 / 7.8 | 1.7 / 5.0 |
| one series, by a dashboard's window | 0.04 / 2.6 | 0.03 / 3.0 | 0.60 / 3.2 | 0.07 / 2.4 |
| one series, by 61 rounds | 2.8 / 6.8 | 0.11 / 3.2 | 0.37 / 3.6 | 0.34 / 2.8 |
| a building of 20 | 0.07 / 2.0 | 0.07 / 3.4 | **5.8 / 3.8** | 0.40 / 2.8 |
| last round of all series, from blocks | **10 / 4.6** | **383 / 27** | **105 / 12** | **16 / 3.8** |
| top 10 by mean | 1.3 / 2.2 | **80 / 9.4** | **8.1 / 3.8** | **20 / 6.0** |
| top 10 by variance, ragged ends | **45 / 8.4** | **1,327 / 279** | **265 / 41** | **67 / 8.8** |
| export of 5 million rows | **672 / 551** | **1,894 / 1,003** | **861 / 545** | **627 / 572** |
| geometric mean of the ratios | 0.26 | 0.28 | **0.66** | 0.42 |
| the same by CPU time | 0.22 | 0.27 | **0.53** | 0.31 |
| the same with a cold cache | 0.50 | 0.32 | **0.77** | **0.59** |

One series' time does not grow with the others. **Queries over all series are still slower than DuckDB,** by up to 14 times warm and 29 cold. Export takes
less CPU than DuckDB's, and a profile put about 70% of it in formatting. The last round is normally in the tail, where 1,000, 10,000 and 50,000 series take 0.4, 1.7 and 6.6 ms.

What to try, none of which changes the format: split a query's series over threads; decode with vectors, since `decode_column` is 40 to 60%
of these queries; shorter chunks for many series; read ahead when cold; let a `Scan` keep its place in each chunk.

## Writing

A cell costs about 70 ns to append, 230 to 340 to flush, and 100 to 800 for all of its merges. Rounds of a minute cost more for each cell, but
have few. The portfolio thus needs about 5% of a core. Peak memory was 227 MB at 200,000 series and 270 MB for the portfolio, with
flushes that kept up. Opening 1,042 blocks took 15 ms, warm.

**One flushing thread takes about 4 million records a second,** which is about what kestrel-floors makes at full speed, and compaction would trail.
Measure that at the switch. A third of a flush is cache misses in the tail's lists, and much of the rest is choosing predictors.

| change | flush, ns | merges, ns | kept |
| --- | --- | --- | --- |
| padded columns, no copy of each cell, runs appended whole (together) | 263 → 232 | 203 → 160 | yes |
| prefetching the next series' record | 218 → 205 | | no: too little |
| choosing the predictor from 64 values, not 192 | 205 → 183 | 160 → 130 | no: 0.6% more bytes |

## Choices and wrong guesses

- **Rollups are written at every flush, as additions.** Building them when an hour closes needs a rule for late data, and the rounds
  may be gone by then. This way retention only removes files. It costs about 20 bytes for each series, level and flush, until the merge.
- **Replicas write equal files, but need not.** Requiring it would tie answers to the encoder's version. Without it, one flipped bit would need a
  whole copy, or a peer that codes a range again as of our log index. So seals follow the log, merges follow the order of flushes, and
  names hold digests. Mending, catching up and backup are then one mechanism, and a difference costs only copying.
- **I first sized partitions by the number of series alone.** 10,000 series that report every 15 minutes, in rounds of 25 ms, would have left 77,000 files a year.
  Partitions now span half a day or more, and merges stop at 1 GiB. The price: in a partition larger than that, a backlog merges only with
  its neighbours in the log. That wastes space only where it shares cells with on-time readings.
- **Which rounds have readings is a series like any other.** A set of ranges in the manifest would grow with sparse readings.
- **The tests were tested** with 12 planted bugs: each of four syncs left out, a manifest shown before it was written, no cut during an install, and six more
  in tails, retention and the order of merges. They caught all. The threaded test found a real one: a backup failed if the first manifest appeared as it looked.

## The switch

It needs cells that are written once: `add_partial` asserts that nothing is withdrawn. A restore takes nothing out either, so journals
must resend only what the restored ledger lacks.

1. **Types.** Delete `Sums` from `results/totals.h` for `store::Sums`, which has the same fields. Give `View` a `shared_ptr<const store::Snapshot>`. Pass
   `[&] { view.step(); }` as each `Step`. `RoundsDropped` replaces `RoundsGone`, and `DamagedBlock` is a 503.
2. **`ResultStore`** makes and syncs `data_dir/blocks`, and owns its `disk_folder` and `Store`. `on_applied` calls `append`, with `for_each_accepted_partial` and
   `add_partial`, and then publishes a view. Of `Catalog`, keep only `view` and `wait_for_final`. Renew the view's snapshot after upkeep too, or it pins freed files.
   Publish no view while the ledger is behind `snapshot.applied()`, as it is after a start or an install.
3. **Refusal.** When `append` returns false, keep the entry, and let `Applier::apply_through` stop until it is taken. That needs a new question to `LogApplication`. Check that sources then slow down.
4. **Threads.** One runs `flush` and `expire`, and another `compact` and a slow `scrub`. What they throw becomes `trouble()`.
5. **The log.** `indexed_through()` is `flushed()`. Cut the log only at a checkpoint at or before it, and ask for checkpoints often enough, whatever the retention.
6. **`Listing`.** `narrow_to` builds `Columns::each_of`. `list_rounds` uses `read_rounds`, and `list_windows` gives many windows to one `read_windows`. `Item` is by series today:
   index it by column, or each row costs all series again. `next_occupied` is `first_occupied`, `last_with_reading` is `last_occupied`, and both
   `total`s are `read_total`. Add held values' previews to the table afterwards. The callers are `query`, `streams`, `event_writer`, `result_routes`, `result_metrics` and `health` in `nodes/api`.
7. **Not in the store.** `changed_since` needs a short ring of each entry's rounds. `missing` needs the names of skips, which only the log has, so cutting the log would end it for
   older rounds: decide this first. A second `Store`, whose series are sensors, could keep them. `/v1/latest` also reads the last final round, which is
   in blocks while a site is away, so cache that row.
8. **Retention.** Turn the retention clock's times into a `Horizon`, and put the campus's periods in each `Entry`. Rounds over 3.75 s have no minutes, so they stay as long as minutes do.
9. **Peers.** Replace `HistoryExchange` with two requests: the manifest, and bytes of a block, by `Block::read_bytes`. The giver holds one snapshot for each taker. Take when `damaged()` is
   not empty, when the manifest cannot be read (remove it first), or when the log starts after `flushed()`. In the last two cases, neither append, vote nor answer
   before `install`: log indexes have gaps, so the store cannot tell that entries were skipped.
10. **Backup.** In `collector_backup.cpp`, `copy_store` replaces `Archive::copy`. The log's copy must span the copy's flushed index. `new_history.cpp` must refuse a `blocks` folder:
    the store compares clocks, but knows no history's id.
11. **The converter** reads sums through the old `RoundReader`, since old logs have withdrawals. It adds each archived minute as one cell at its first round, flushes, and calls
    `expire`. `kept_from` may be lower than asked, so the old first round must be kept too, and the API must refuse single rounds before it.
12. **Delete** from `results`: archive, chapter\*, checked_pages, extremes_columns, fold\*, history\*, index_file, partial_totals, round_reader, sheet\*, summar\* and totals_codec, or move them to the converter.
    The old spool uses `sqlite`. `overlap` in `chapter.h` and `store::intersection` should become one. Update `disk_estimate`, `formats.md` and the first line of `blocks.md`.

# Waves: late readings that merge

## The problem

On 0248eb1 the first sender's flush passed a row, and all that the others brought became supplements: uncoded, unmerged, on the control
tree. With four loggers a segment (0.1, 1, 1 and 10 s), 14 to 16% of an offer of 40 rounds/s reached the results on the three thin campuses.

## The roofline, in bytes

A round's readings that leave at k different times take k records on a link, and a record takes about 21 bits whether it is of 6 sensors or 500
(its spread grows with the root of the count). So the cost is the number of distinct *times of leaving* among the loggers below a link.

| campus | limit | lockstep, at full speed | each reading within 1 s | one wave for each kind of logger | all wait 10 s |
| --- | --- | --- | --- | --- | --- |
| kestrel | a segment, 10 Mbit/s | 4.7 bits a reading | 7.7 on average, and 27 for a second in ten | 7.7: each wave has a bitmap | 4.7 |
| floors | the collector's 220 Mbit/s | 840 records, 2.3 kB | 2.9 times | 3 times | 1 |
| thin | three links of 0.1 Mbit/s out of a floor | 2 records | 2.9 times on average, 11 for a second in ten | 3 times | 1 |
| buildings | the collector's 2.2 Mbit/s | 120 records, 370 B | 7 times: 8 slow loggers fall into 5.7 of 10 waves | 3 times | 1 |
| tenants | relay links of 0.1 Mbit/s | 48 records, 170 B | 10 times | 3 times | 1 |

Lockstep makes 260 to 310% of the bound. So 200% leaves room for no wave at all, 80% for three records, and only low rates for ten. No single
design meets the three targets (mean 1 s at 40 rounds/s, mean 2 s at 80%, and 200%), and a log of twice the lockstep size on buildings cannot go
with a p99 of 2 s: rungs 2 s apart still leave 4 slow waves. A burst counts as if it were permanent, since the credit floor waits for whichever
segment is in one, and some segment always is.

At 200% kestrel has 250 million readings/s, so the gateway's own way for a reading must take about 20 ns. It kept 24 bytes for each, sorted them,
and set a bit in a roaring bitmap.

## What was built

- **Waves are sparse attachments of a partial,** not series of its cover. The plan was a depth that rises at once and falls slowly, with
  depth + 1 copies of all columns. But covers are cached everywhere (the ledger's resolutions, unions, the codec's slots), and floors would have had
  9,240 series, most of them empty. With attachments the cover never changes, and a wave without readings costs nothing. I did not build the dense form.
- **Shifts are explicit,** so no Welcome needs to agree on one, and the ladder can be uneven.
- **The spool keeps strips:** one sensor's readings in up to 64 rows, as distances from their least, the same in memory and on disk. That is
  about 0.7 bytes a reading for room values, so the default limit became 512 MiB in place of 2 million readings.
- **Three regimes:** fresh, thrifty, and rows that trail. The last needs no controller: credit keeps rows open.

## The designs, run

`bench/waves/designs.patch` applies to 4c60e3a, and picks a design by `GROVE_WAVES`. One run each, a VM of 8 cores for each design, kernel links,
room values, 30 s at 40 rounds/s and 40 s at 80%. Waits are mean and p99 from arrival to saved, in seconds. The log is for the whole run, warm-up
included. In lockstep it is 293 B a round on tenants and 538 on buildings at 40 rounds/s.

| design | tenants, 40/s | log | buildings, 40/s | log | tenants, 80% | buildings, 80% |
| --- | --- | --- | --- | --- | --- | --- |
| a rung each second, always | 0.68, 1.4 | 1,637 | 0.67, 1.4 | 2,891 | 4.5, 6.0 | 6.6, 9.3 |
| rungs that double | 1.07, 7.7 | 1,324 | 1.05, 7.7 | 2,317 | **1.26**, 8.1 | 6.3, 9.3 |
| a flush stays in one wave, always | 1.59, 9.7 | **825** | 1.58, 9.7 | **1,567** | 1.78, 10.0 | **1.75**, 10.0 |
| rows wait 1.15 s for the faster loggers | 0.98, 1.5 | 3,122 | 0.95, 1.5 | 4,781 | | |
| **chosen:** each second, and one wave after a slow verdict | **0.67, 1.4** | 1,695 | **0.61, 1.3** | 2,746 | 1.86, 10.2 | 2.27, 10.7 |

Doubling saves a fifth of the log, misses both targets at 40 rounds/s, and wins on tenants at 80% only. I expected waiting rows to save a
record, and they doubled the log instead. The patch's fixed patience keeps no step between gateways, and its VM was the slowest; I did not trace it.
The chosen design pays for each try without thrift: 2.27 s against 1.75 on buildings. A longer first spell would hide that from a run of 60 s
and not remove it, so it stays.

## Each change by itself

| change | effect |
| --- | --- |
| waves, strips and thrift together, against supplements | tenants through a real gateway at 40 rounds/s: 16% of the offer became 100% |
| thrift | the first and last rows above: at 80%, 4.5 s became 1.9 on tenants, and 6.6 became 2.3 on buildings |
| a mostly late run stays whole, the rung sticks, and seals that trail move half as often | at 80%: the log fell from 1,444 to 1,324 B on buildings and from 908 to 774 on tenants; mean waits did not change |
| after a step in a count, the Rice parameter follows from the spread, and the forecast jumps | not separable from noise: 1,158 B a round before, 1,176 and 1,096 after, on a small campus and a busy machine. Fragments cost more (below). |

## What went wrong

- **A wave counted twice,** in the first run at 2,000 rounds/s (603 for 600). A relay kept a piece of which some rows had left, and a straggler
  brought those rows again. My test had no straggler. Each piece now knows how far it is taken.
- **A deadlock that I reasoned out before it happened:** a restarted source blocks rows until the log has the seal that it may have announced, and
  that seal was the one that refuses readings, which waves hold back. So the spool stores the announced seal apart, as `promised_below`.
- **A lease that left passed rows ahead of the clock** for its waves, and its successor then refused readings on time. The simulator found it. It
  also sent all that was over 16 s late as supplements, which never drained with loggers of 60 s.
- **Rows waited for prompt senders beside readings that were on time,** 214 ms for 5 in the audit. Rows now wait only if no reading is on time, and
  two short rungs serve those that just miss.
- **`missing` named nobody** in a series with a wave. It now looks at the rows that carried the waves, which name the dead.
- **The first seconds of an overload overshoot.** At 200% on buildings the mean wait rises to 18 s, and settles at 9.7 after a minute. While the lag
  grows, each flush takes another rung, so the root has up to ten waves again. Holding rows back at once would avoid that, but would also do so
  after every pause of a relay. I left it.

## What is left

In runs of 60 s, the log at 40 rounds/s is 7.8 times lockstep on tenants (target 8), 5.8 on buildings and 3.5 on floors (target 2). The roofline for floors is
2.9. The rest is fragments: gateways' rows are some milliseconds out of step, so the collector gets 23 partials a round for 4, nearly each with a new
cover, whose waves start without forecasts.

Thrift takes any slow verdict for full links, an outage's too. The audit's `gateways` run therefore has a p99 of 2.85 s for late readings, and 0.98 s
with thrift off. It should ignore rows that waited through a lost connection or an election. That is untried.

## Why floors misses 200%

On 32 cores with AVX2. These are single short runs, so hints and not figures.

At e461be6, --rate 200%: kestrel held it (mean wait 8.3 s, level). Floors saved about 5,400 rounds/s (138%), with the busiest link 43% used and a quarter of the machine idle.

Three causes in the load and the spool were mended. They were measured together, in one run before and one after (the host took 17% of the processors in the sample before, 1% after), so each gain below is the measure that belongs to the change, not a run of it alone.
1. The loop waited for checkpoints (b62f2be). Each lease opens a page of filled cells every 1,024 rounds, and asked SQLite for it under the lock that a checkpoint's synced transaction holds. Pages past the last stored one are now known to be empty. The load's own delay, p99: 737 ms to 166 ms.
2. Every 8 MB of filled cells caused a checkpoint, which rewrites the whole backlog (247d555). The cells may now outgrow the snapshot first. Disk writes: about 460 MB/s to 230 MB/s.
3. Without AVX-512, drawing readings in blocks of eight was slow (a63c47e). With blocks of four, draw_run went from 7.3% of the machine to 3.5%; the values are the same. With AVX-512 a run of 48 sensors got slower in a microbenchmark on a busy machine, 29 ns to 45 ns.
None of them clearly raised floors' rate while waves were flowing.

Wrong guesses, tried on a tracing build (not kept):
- The window. Four times the cap: mean wait 16.6 s to 13.7 s, still behind the offer. A forced window of 12,000: the same 5,000 rounds/s or so, with a standing queue of 1.5 to 2.5 s.
- The disk. With everything on tmpfs the rate still fell from 8,000 to under 5,000 rounds/s. On disk a spool write took 2 ms or less nine times in ten, and a checkpoint 53 ms (median) to 219 ms. Rows were durable beyond the credit in every sample.

What is left: one thread of the leader was at 99% in all three traced runs, and the rate fell as the 10 s loggers' waves set in. In a later profile the leader's busiest thread, seemingly its loop, spent most in code_records (decoding 0.99% of the machine, encoding 0.47%), and its readers decode besides. So the likely limit is the leader decoding and coding again 840 series times several waves a row on one thread. That is inferred, and no change has tested it. It would also explain a queue on links that are half idle, and "links have changed their rates" replans with no fault: a slow reader looks like a slow link. Next: decode off the loop, or log a tree's records as they came.

On 55aa0a8, runs of 60 s: kestrel held 200% three times, with mean waits of 12.0, 7.2 and 7.0 s, and in the second they rose. Thin held it three times.
Floors made 121% of an offer of 200% while the host took 23% of the processors, and 161 and 188% at full speed. Five of the six runs on kestrel and floors had epochs with no fault.

# Coding chunks less often, more cheaply and on several threads

**Problem.** On 50,000 series the flush and the merge each took as long as the loop, about 175 ns a record, each on one thread. Merges decoded and coded every cell
again, and the encoder ran eight predictors one after another over 192 values of each column. [packed-tail.md](packed-tail.md) has the method, the machine's noise and the totals.

## Each change's own gain

The finished store, with one change taken out. Processor ns a record, from one run of each, side by side.

| | floors: flush, merges | *wide*: flush, merges |
| --- | --- | --- |
| all changes (three runs, which differ only in the tail's pages) | 47 to 52, 14 to 19 | 55 to 68, 58 to 79 |
| with the old column coder | **77**, 18 | **130**, **115** |
| with merges that copy nothing | 32, **100** | 55, **115** |

The decoder's own gain, from another pair of runs, is 17.5 to 12.9 ns of merges on floors and 55 to 47 on *wide*. It finds the unary codes in a pass of their own, and
takes a mean by a reciprocal. Queries of blocks use it too, but were not timed.

## Merges copy full chunks

The study's rule was to copy a chunk of at least 256 cells. Two things spoke against it. A live campus at 1 round/s flushes chunks of 300 cells, which would never
be joined, and a chunk's head is most of a quiet series' size. And a short chunk in front of full ones shifts all their edges if chunks are cut at exactly 512.

So chunks are now cut to equal lengths, which lie between 384 and 767, and one of at least 384 is copied. A short chunk joins the next, and the damage ends there.
On *wide* a tail gives each series about 190 cells, so every cell is still coded twice. Copying those would cost an estimated 2.5% of the disk, and a larger tail would cost memory.

| bytes of level 0 | before | after |
| --- | --- | --- |
| floors | 131,200,360 | 131,393,874 |
| *wide*, partials of 8 rounds at full speed | 230,130,360 | 231,129,548 |
| *wide*, live | 152,925,707 | 151,553,929 |

## The predictor is chosen in 32-bit lanes

The study's patch needs 64-bit products and counts of leading zeros in vectors. The packaged Highway has no such count, and AVX2 has neither. But the choice need not be the old one. It only
has to be the same on every processor. So the sample is scaled to 20 bits, each gain is a difference of two shifts, and the cost of an error is the bits of its
float. The sample is a quarter of the column, and starts at the first change. Choosing on it costs 0.2 to 0.4% of the size.

Keeping a column's last predictor was not tried. It would make a chunk's bytes depend on where a thread's range began.

## Threads

A flush or a merge gathers up to 32 tasks, has up to four threads code them, and writes the chunks in order. There is no queue, and only one thread touches files,
so the order of writes and syncs, and with it what a crash leaves, is as before. Giving each thread a range of series to merge by itself was rejected: one series may
be a whole block of 1 GiB, so the later ranges would need either unbounded buffers or queues.

A test compares the files of 1, 2 and 5 threads. The gain in wall time was not measured. By their processor time, one thread would stop at about 20 million records/s here.

## What stands in the way

The study's roofline for a flush is 5 ns on its machine, about 10 here, and it takes 45. Its profile is flat: a third for the column coder, a quarter for unpacking the runs, and the rest for
splitting cells into columns and for the coarser levels. The next step is a `Run` of 64-bit columns in place of 48-byte cells, which would let all those passes use vectors. The residuals
themselves are a chain of four cycles a value, unless a lane takes each series.

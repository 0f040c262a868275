# The tail keeps packed runs

**Problem.** Half of a replica's loop went into the tail: 46 to 55 ns a record to turn about 9 bytes into a linked cell of 40, and 31 ns for the
page faults of each new tail (`shared/studies/data-path`). The flush and every reader then followed those links one cell at a time.

**How it was measured.** `store_bench write` appends partials of room values, and flushes and merges as they fall due. It now feeds partials, with
`--partial-rounds N`, and `--replay` lets only size seal a tail. The machine was a 2.8 GHz Xeon that eight others kept at a load of over 100, so each
hardware thread shared its core. **Its times are about twice the study's, and the same run varies by a third.** Old and new ran side by side.

| processor ns a record | append: before, after | flush | merges |
| --- | --- | --- | --- |
| kestrel-floors, partials of 64 rounds | 104, **9** | 143, 37 | 267, 13 |
| *wide*, 8 rounds | 157, **16** | 218, 45 to 68 | 373, 47 to 79 |
| *wide*, 1 round | 131, **62** | 262, 87 to 107 | 419, 71 to 91 |

The first column is this page's own gain. The others also have those of [coding-chunks.md](coding-chunks.md).

## The options

| option | verdict |
| --- | --- |
| Keep whole partials, and look a series up in each one's cover. | Not built. Appending would be one copy. But a live portfolio has 36,000 partials in a tail, many with a cover of their own that is larger than their records, and a query of one series would search them all. |
| Give each series pages of its own, and extend its last run in place. | Not built. The flush would read in order, but a snapshot would need every series' length as of its entry. |
| The study's patch: runs for narrow partials of several rounds, and the old cells for the rest. | It gains nothing for a live portfolio, and leaves two kinds of record for every reader. |
| **Everything is a run, with the width of each number in its label.** | Chosen. A partial's sums are copied as they are, and extremes and bands are narrowed. Marks, repeats and subtotals are runs too, so readers have one primitive, `PackedRun::add_to`. A repeat of many rounds is one run. |

The label comes after its run. Numbers are loaded a whole word at a time, and a load past the end of the newest run would race with the appending thread.
This way it lands in the run's own label.

## Each change's own gain

| change | gain |
| --- | --- |
| Packed runs | The table's first column, of which 3 to 5 ns are the next two rows. |
| Huge pages | Appending floors: 14 ns with neither, 12 with huge pages. |
| Reusing pieces of 2 MiB | 12 to 9, and 5 to 6 in two quieter runs. On *wide* both were lost in the noise. Peak memory fell from 158 to 94 MB on floors, and from 377 to 282 on *wide*. With one round a partial it rose from 218 to 235. |
| Totals of a run in single words, and labels built in place | *Wide*, 8 rounds: 23 to 16. GCC kept 128-bit totals on the stack, and a copied label stalled on store forwarding. |
| `/v1/sums` packs a few series at a time (`SumsListing`) | With a step for 64 runs, not for each series (8 ns): 91 to 29 ns on a running replica with 50,000 series. A table of 72 bytes a cell had gone through memory four times. |
| No sort in a flush when the runs are dense | Not timed. The sort was a fifth or more of the flush with loggers. |

On a running replica, alone and so the leader, at 5.8 million records/s of the portfolio's 47,500 series (*collector-alone*), in ns a record:
the loop 105, of which the tail 16; the flush 54; merges 56; the benchmark's stream 41; the log and the rest 38. That is **0.30 µs** in all on this
machine, before the leader stopped decoding its own entries and before the quicker decoding of chunks.

## Wrong guesses and faults

- We took the benchmark's stream for a cap on the measurement. It is none: the time of finality comes from a stream of notices. It only takes cores.
- A partial's fields may have stray bits above their widths, which `load_record` masks. The first version read whole bytes, so a faulty relay's record
  would have been stored with other sums. No honest sender writes such bits. It was found by reading, and is now tested.
- Packed, 128 MiB can hold 25 times the cells of one busy series, and a flush unpacks a series at a time. So a tail is also sealed at a million cells of one series.

## What stands in the way

- **The roofline is about 2 ns,** a copy of 10 bytes. Appending costs about 50 ns a run and 7 a record here. A run touches the cover, the link, the open
  subtotal and the label, which for 50,000 series do not fit the cache. Longer partials are the cure.
- **Appending stays on the loop.** It is a sixth of the leader's loop, and decoding and coding are most of the rest. Off the loop, the loop would have to decide seals from
  counts, since it checkpoints at them, and views and `occupied` would trail the ledger. That risk did not seem worth a sixth.
- **Loggers make short runs.** On a tenth of the portfolio at 40 rounds/s, the tail took about 300 of the loop's 1,980 ns for each final record, a third of it for the marks
  of waves. The flush took 660 and merges 420. So 0.3 µs is far off with loggers.
- A stream that reads a round or two at a time from blocks decodes half a chunk of each series for them. In that same run it took 1,090 ns a record. The cost is
  for each read, so it falls as the reader gets behind.

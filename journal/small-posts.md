# Small posts, and the loggers' way through the spool

This goes on from [line protocol at speed](line-protocol-speed.md).

## The problem

On one core a gateway took posts of 100 lines at 0.63 of VictoriaMetrics's rate, and posts of 1,000 at 1.2 times. The aim is twice its rate in every shape
of `bench/gateway/line_rate.py`. Nobody had profiled a small post.

Unless a table says otherwise, the figures are from a virtual Xeon at 2.8 GHz whose other 31 cores had a load average of 100 to 200. Equal runs differed by
up to a half there, so the shares within one profile say more than the times do.

## Where a small post went

A post took about 270 µs. The guess had been thread switches, and a strip for each reading. Both were small parts.

| thread | share | of which |
| --- | --- | --- |
| the links' loop | 37% | 500 links each sent about 8 frames a second, and were polled after every write. The kernel had 11%, and most of the rest was cache misses. |
| the journal | 18% | The sync and two writes 5%, and walks over all 500 leases after each write 4%. |
| 32 connections | 44% | Sending the answer 8%, sleeping and waking 5%, judging readings one at a time 9%, their strips 3%, and parsing 3%. |

Two things spoil such a profile. `perf record -p` programs a timer at each switch of threads, which doubled the cost of a post, so record the core with `-C`.
And the last core takes all of the disk's interrupts, which were 15% of its time.

## The roofline

A server that only reads each post and answers 204, from one thread, takes 23 to 29 µs a post. Python's 32 senders then reach 1.2 to 2.0 million
readings/s. VictoriaMetrics took 250 to 300 µs in the same minutes, and 170 µs at a quieter time. To that floor a gateway must add about 15 µs for 100 lines,
20 µs for its share of a sync, and 20 µs for four frames a second on each link. So the roofline is about 80 µs, which is only just twice the peer's rate.

The script also times the gateway until its last reading is saved. The lines are seconds late, so they travel in waves, and the last wait up to a second
for their row. The small shape has only 2.4 million readings, which makes that wait a large part of its time. The script now also prints the ratio until
the last answer, which is how the peer is timed.

## What changed

| change | its own gain |
| --- | --- |
| Sheets: sensors of one lease and the same rounds are admitted together, and share strips that run across them. | Posts of 5,000 lines: the connections' threads fell from about 440 to 340 ns a reading. Posts of 100: nothing that two runs in turn could show. One round of 48 sensors takes under 2 bytes a reading in the journal, and took 7. |
| Links pass rows at a common beat while the processors are nearly full, and are not woken in between. | The loop fell from 1,120 and 990 ns a reading to 600 and 460, in runs in turn. |
| The journal looks for what it may forget at most every 75 ms with 500 segments, and lists changed segments in a vector. | With the fewer changes of the row above, its thread fell from 530 and 460 ns to 320 and 270. The walks went from 4% of the profile to 0.3%. |
| The leases share their buffers for arrivals, so those stay in the cache. | `Arrivals::add` went from 2.5% to 0.7%. |
| The disk is asked for room at most every 20 ms while it has over 1 GiB. | From 0.9% to 0.1%. |
| A connection remembers where its last post ended, so the first line is a known line too. | About 1%. |
| The end of a write wakes only its own senders. | Nothing measurable, as when it was first tried. It stays because the cost of waking everyone grows with the square of the senders. |

Together they took a post of 100 lines from 295 and 258 µs to 226 and 178, in runs in turn.

## Results

These are from an idle machine with 32 AMD EPYC cores: c4e7195a and c4725592 in turn, three runs each. Each ratio is to VictoriaMetrics in the same run, and
each figure is the median unless it says otherwise. The later commit has other changes too, of which seals that ride with their rows spare the gateway frames.
The small shape ran alone. The others ran four at a time on cores of their own, and shared the disk. The gateway had one copy.

| shape | before: ratio, and its worst | after: ratio, and its worst | after, until the last answer | million readings for each second of processor time, before and after |
| --- | --- | --- | --- | --- |
| 100 lines a post | 0.68, 0.61 | **0.95, 0.91** | 1.16 | 0.39, 0.66 |
| 1,000 lines | 1.03, 0.88 | **1.65, 1.62** | 2.03 | 1.16, 1.88 |
| 100 rounds of a sensor in a row | 1.72, 1.69 | **1.83, 1.68** | 2.63 | 3.74, 4.88 |
| 5,000 lines | 2.04, 1.96 | 2.91, 2.56 | 3.68 | 2.40, 4.32 |
| gzip | 1.79, 1.77 | 2.82, 2.58 | 3.47 | 2.11, 3.17 |
| 200,000 lines | not run | 3.58, 2.97 | 4.79 | after: 5.58 |
| four tags | not run | 3.68, 3.57 | 4.64 | after: 4.16 |
| four tags and four fields | not run | 3.82, 3.27 | 5.62 | after: 6.08 |
| a tag with the unit | not run | 3.01, 2.87 | 3.73 | after: 3.21 |

The aim of twice the peer's rate is met in six shapes, and missed in the three in bold. A small post still takes 150 µs, which is about twice the roofline.

## What failed, and wrong guesses

- An earlier attempt had passed rows every 100 ms under load, and gained nothing. A full core already visited each link only every 130 ms, and every write still
  woke every changed link. The gap has to be longer, and a resting link must not be polled.
- My first rule relaxed the beat after one easy 100 ms. Senders wait for syncs, so the use dips often, and the gap seldom reached its top. It now takes five in a row.
- Holding a write back to gather more posts was not built. Writes were already 2 ms apart with 9 posts each, and the other senders were syncing or at the client.
- Limiting the journal's walk by time for every gateway failed a test whose clock stands still. Below 32 segments the walk is cheap, so it is not limited there.

## The loggers

The load's processes took 52 ns a reading on a twelfth of kestrel-floors at full speed. The gateway's code had about 25 of them, and making and checking the
values about 12. At full speed each lease holds 13 s of rows, or 2,000 blocks, so most of that time is cache misses.

| change | share of the load's time before it |
| --- | --- |
| A flush's strips are made in one buffer, so that a block grows once for all its sensors, and its list of strips is reserved. | `append_strip` 9%, and malloc 10% |
| A block is packed only if half of its bytes are short strips. Before, the ragged edge of each flush had it decoded and coded again. | 6% |
| Four readings are packed or unpacked in one step. | 11% |
| A sensor's full page of cells is unpacked at once. | 3% |

The first change alone took the gateway's part from 25 to about 22 ns, by the time of making values in the same profile. That was far less than I expected.

All four together took the gateway's part, with its allocations and copies, from 34 and 34 ns to 23 and 25, in two pairs of runs side by side. The whole load
went from 61 to 53 ns on this machine. So the aim of 18 ns for the whole load, where the study had 32 on a faster machine, is not met.

## What stands in the way now

The kernel has 40% of a small post: answers 12%, the links' frames 12%, the journal 8%, and receiving and sleeping 8%. The rest has no part above 4%, and is mostly
cache misses. Three changes are left, and all are large:

- One connection for all of a gateway's segments that share a relay. It would remove most of the loop's quarter.
- Serving HTTP from one thread for each core, with answers sent when their write ends. It would save the two sleeps of each post, and keep the buffers in the cache.
- For the loggers, cells of 16 bits from the strip to the row coder. Today each reading is widened to 64 bits, turned from columns into rows, and narrowed again.

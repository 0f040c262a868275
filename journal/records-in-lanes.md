# Coding records in vector lanes

**Problem.** Every relay decodes and encodes each record, and the leader decoded it twice and encoded it once. In the profile of
shared/studies/data-path that was 54 to 61 of the leader's 142 to 175 ns a record, and over half of a relay's hop.

**Method.** `build/bench/coding_speed_bench`, on an Ice Lake Xeon at 2.8 GHz that others kept busy. The same code took up to twice as long from one
minute to the next, so each figure is the least of 30 passes or more. The old coder takes 19 and 16 ns here where the study's Zen 5 took 14 and 12.
*Before* is the same benchmark linked to the old library.

## The design

The forecasts and the Rice codes are as they were. Only the order of the bits is new: for one round of 64 series, first all prefixes, then all
suffixes. A table finds the prefixes a byte at a time, the forecasts tell the suffixes' lengths, and so no code waits for another.

| layout | why not |
| --- | --- |
| A stack of bits for each lane, as in the study | It costs about 100 bytes a partial, where one of 10 series has 30. It also needs `Expand`, which Highway 1.0.3 lacks, and ties the format to 8 lanes. |
| One stream of prefixes and one of suffixes for the whole partial | A length and a padding cost 1.5 bytes, which is 5% of that partial. |
| **Rows in one stream** | Chosen. It costs no bit, and does not depend on the width of the vectors. |

The old coder stays, for covers of fewer than 8 series and for records of more than 64 bits. So it is also the converter's decoder, and
nothing had to be frozen. The price is that the forecast's rules exist twice, for one number and for a vector. A test compares the two coders' sizes.
They differ only after a forecast has overshot to below 0.

Nanoseconds to encode and to decode a record. The bits are the same in every column.

| load, series x rounds | before | AVX-512 | AVX2 | SSE4 | no vectors | bits |
| --- | --- | --- | --- | --- | --- | --- |
| room, 2 x 1, which has no lanes | 53, 35 | 46, 36 | the same | the same | the same | 38.7 |
| room, 10 x 1 | 33, 25 | 18, 15 | 20, 17 | 31, 25 | 49, 45 | 24.4 |
| room, 840 x 1 | 30, 23 | 9.2, 7.0 | 13, 10 | 25, 21 | 44, 38 | 20.9 |
| room, 840 x 8 | 19, 16 | **6.7, 6.1** | 10, 8.8 | 21, 17 | 34, 30 | 20.9 |
| room, 50,000 x 1 | 38, 29 | 20, 13 | 25, 17 | 37, 28 | 57, 48 | 18.0 |
| room, 50,000 x 8 | 22, 18 | 11, 8.4 | 13, 11 | 22, 19 | 36, 32 | 18.4 |
| uniform, 840 x 8 | 19, 16 | 7.7, 6.7 | 11, 9.2 | 21, 17 | 36, 31 | 42.0 |
| steps of 28 bits, 840 x 8 | 25, 17 | 9.4, 7.5 | 13, 10 | 24, 20 | 39, 33 | 34.9 |
| 1% skipped, 840 x 8 | 31, 30 | 15, 14 | 22, 23 | 43, 40 | 84, 76 | 25.0 |
| with a wave, 840 x 8 | 21, 18 | 14, 12 | 20, 19 | 34, 29 | 58, 51 | 21.8 |
| all with extremes, 840 x 8 | 45, 40 | 26, 27 | 29, 29 | 38, 37 | 52, 50 | 45.7 |
| **worse:** with a wave, 9 of 10 records empty | 9.3, 6.9 | 14, 13 | 19, 18 | 31, 28 | 52, 43 | |
| **worse:** a new cover each time, 10 x 1 | 195, 177 | 248, 253 | 254, 259 | 258, 261 | 267, 298 | |
| **worse:** a new cover each time, 840 x 1 | 75, 68 | 84, 87 | 86, 89 | 94, 95 | 116, 115 | |

NEON was neither timed nor run. It has two lanes, like SSE4.

## Each change's gain

| change | gain |
| --- | --- |
| Lanes, with one loop for a whole record | 20.5 and 17.9 ns became 7.5 and 6.6, in one run. |
| A short loop for each step | About a tenth more. The long loop filled the processor's scheduler behind the division, and GCC rebuilt its constants on every turn. |
| One lane where there are no vectors, in place of Highway's imitation of two | That path went from 5 times the old coder's time to 1.8 times. |
| Fetching the next tile's models ahead | 50,000 x 1 went from 19.6 and 13.4 to 16.0 and 11.8, in runs that took turns. |
| Extremes in 64-bit words, with the last range of sensors remembered | The extremes of a record went from 26 and 25 ns to 19 and 21. |
| Chapters with room for 8 KiB of each series | By the code, 50,000 series now forget their forecasts every 500 to 900 rounds, and not every 6 to 9. It was not timed alone. |
| `SumTable` by series and in 64-bit words, with a guess in place of a hash | Not timed alone. Waves now use the same table. |
| The leader keeps its own entries | On *wide* its loop went from 103 to 84 ns a record, while the followers' took 51 and 49. One run each. |

The study's prototype of the last one wrote wrong checkpoints, because its reader never learnt. Here the writer copies the models after each partial,
and the reader takes the copy when it applies that entry. The copy has 96 bytes a series, so partials of one round are decoded as before.

## What failed

- **Extremes in vectors.** I built it whole: rows of 64 records, with two stated Rice parameters for the holders' moves. It is on the branch
  `lanes-extremes-in-rows`. With AVX-512 a record with extremes took 24.6 and 22.8 ns against 26.9 and 27.7, with AVX2 it was slower, and with SSE4
  much slower. The bits ran from 0.06 more to 2 fewer. Four codes and two flags a record must be gathered and scattered one by one. That was not worth 300 lines.
- **Moving a partial from the link into the leader's queue.** A model of it with plain buffers saved 0.2 ns a record, and lost as much on small partials. The decoder must
  then clear a new buffer, which costs what the copy did. The leader still copies.
- **I guessed that the study's 1.8 ns would carry over.** That was on a processor with twice the vector units, and it left out moving the packed records into lanes.

## What stands in the way

By a count of instructions, this design's roofline on this processor is about 5 ns: 9.5 cycles of vector work, 2.5 to move a record into its lane,
3 to write bits, and 1.5 to see whether anybody skips. It is at 6 to 7.

- **Extremes** are now the largest part of coding on *wide*, where a fifth of the series have them. Keeping each series' holders in its model would
  also save bits: extremes take 36 bits in partials of one round, and 25 in those of eight.
- **A relay's hop** on *wide* is far from its roofline of 7 ns. Under load it took 87 to 95, of which coding was 46 and `SumTable` 24. The table is
  bound by memory there, so vector sums or 64-bit columns would not help. Children mostly bring different series, and such partials could be joined by copying, with no table.
- **One skip** makes a whole partial code its counts, which doubles its time. A bit for each tile would confine that.
- Steady forecasts could share one lane between the sum and the spread, in halves of 32 bits. By a count that saves a quarter, for a third copy of the rules.
- A processor with two lanes gains nothing, and loses where counts change. Plain code for the same order of bits would bring it back to the old speed.

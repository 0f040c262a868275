# Coding readings on a segment

**Problem.** `kestrel` is limited by its fullest segment: 120 sensors on 10 Mbit/s. Each reading took 14 or 15 bits, whether
or not it had changed, and a skipped one took those and about two bytes more. Carrying 2.5 times the bound leaves 6.1 bits for
a reading, headers included, and 312 million readings a second leave a few nanoseconds for each.

All times here are from a 32-core virtual machine with AVX-512 and a load average of 60 to 140 from other work. Trust the bits
and the counts more than the times.

## Predictors and coders

`bench/readings/study.py MOTES HOUSE` counts bits for 128 sensors over 4,096 rounds. `smoothed` moves a quarter of the way
to each reading. Where predictors are combined, each sensor takes the one with the smaller recent error, for 32 rounds at a time.
"Packed" gives 16 residuals the width of their largest, in 4 bits. Rice and Exp-Golomb take their order from the recent error.

| values | predictor | entropy | 16 sensors packed | 16 rounds packed | Rice | Exp-Golomb |
| --- | --- | --- | --- | --- | --- | --- |
| room | previous | 4.62 | 5.23 | 5.22 | 4.88 | 5.01 |
| room | linear | 5.42 | 6.15 | 6.07 | 5.75 | 5.81 |
| room | smoothed | 4.19 | 4.88 | 4.91 | 4.56 | 4.71 |
| room | previous or smoothed | 4.21 | 4.90 | 4.92 | 4.58 | 4.72 |
| room | any of the three | 4.21 | 4.90 | 4.92 | 4.58 | 4.72 |
| motes | previous | 2.90 | 5.32 | 4.07 | 3.61 | 3.68 |
| motes | linear | 3.53 | 5.46 | 4.43 | 3.95 | 4.02 |
| motes | smoothed | 4.34 | 6.36 | 4.65 | 4.56 | 4.60 |
| motes | previous or smoothed | 2.92 | 5.33 | 4.08 | 3.62 | 3.69 |
| motes | any of the three | 3.00 | 5.29 | 4.09 | 3.63 | 3.69 |
| house | previous | 6.05 | 9.43 | 8.11 | 7.41 | 7.19 |
| house | linear | 6.76 | 9.81 | 8.22 | 7.76 | 7.56 |
| house | smoothed | 7.99 | 10.67 | 8.63 | 8.55 | 8.48 |
| house | previous or smoothed | 6.05 | 9.43 | 8.11 | 7.41 | 7.20 |
| house | any of the three | 6.14 | 9.47 | 8.11 | 7.43 | 7.22 |

Four of them were then built into real processes: `bench/readings/codings.py`, on a generated campus of 2,400 sensors at 150% of
its bound. The figure is `mean_reading_bits`. Processor time differed by over twice between runs, which hid any difference.

| coding | room | motes | house |
| --- | --- | --- | --- |
| previous, Exp-Golomb | 5.07 | 3.68 | 7.24 |
| smoothed, Exp-Golomb | 4.77 | 4.67 | 8.44 |
| either, Rice with an escape | 4.59 | 3.64 | 7.39 |
| **either, Exp-Golomb** | 4.79 | 3.73 | 7.24 |

- **Two predictors.** Smoothing wins on noise around a level, and loses a bit on both real files. The linear one never won, so a
  steady counter pays for the size of its step.
- **Exp-Golomb, narrowly.** Rice is 4% smaller on room values, where there is slack, and 2% larger on the house, where 200% of the
  bound allows about 7.5 bits. Rice also pays 31 bits for each jump of a sensor that is otherwise constant.
- **Packing was our first guess,** as the usual choice for vectors. Across sensors, one lively neighbour widens the group: 9.4 bits
  on the house. Along time it needs 16 rounds in a frame, and a thin link's frame may hold one.

## Making a variable-length code run on vectors

- Lanes are sensors, so one round is coded like many. A reading wider than 15 bits is cut into cells that are predicted apart.
  That costs a bit for each calm cell, and saves a second coder for 2^53 steps.
- Prefixes and suffixes are separate streams, and the order is fixed for a block. The decoder reads prefixes a byte at a time from
  a table, and then knows where each suffix lies before it knows any value. Orders chosen every 8 rounds saved at most 0.04 bit.
- Vectors join four fields to a word, and then words for as long as they fit. In two runs side by side, the second step took encoding
  from 1.34 times the time of decoding to 0.94.
- A block whose plain fields are no larger is sent plain, and a frame is cut as if the rest were noise. So no data overruns a queue.
- Linking `libhwy.so` cost 5 ms at each start of a process, so only Highway's headers are used.

`build/bench/readings_bench kestrel.json motes.csv`, in bits and nanoseconds for each sensor and round:

| values | rounds a frame | vectors | bits | keep | encode | decode | add |
| --- | --- | --- | --- | --- | --- | --- | --- |
| room | 128 | AVX-512 | 4.77 | 0.44 | 1.34 | 1.02 | 0.32 |
| room | 128 | AVX2 | 4.77 | 0.55 | 1.69 | 1.70 | 0.38 |
| room | 128 | SSE4 | 4.77 | 0.44 | 3.00 | 2.66 | 0.34 |
| room | 128 | none | 4.77 | 0.65 | 23.86 | 14.25 | 0.38 |
| room | 1 | AVX-512 | 5.49 | 0.58 | 4.71 | 2.79 | 1.23 |
| motes | 128 | AVX-512 | 3.72 | 0.45 | 1.06 | 0.92 | 0.38 |
| uniform | 128 | AVX-512 | 14.61 | 0.45 | 0.97 | 0.79 | 0.31 |

The vectors are the coder's: keeping and adding always ran on AVX-512. With 1, 5, 50 and 95% of uniform values skipped, a cell
takes 14.57, 14.29, 8.31 and 1.15 bits, against the bound's 16.

## On the whole campus

`grove bench kestrel.json --rate max --links kernel`, at 7e01352, one after another. Each run measured only 6 s.

| load | share of the bound | ns for a reading, relays and load | load average |
| --- | --- | --- | --- |
| 0.2.0, uniform | 89% | 111 | 157 |
| uniform | 89% | 88 | 267 |
| room, twice | 257%, 276% | 42, 39 | 153, 117 |
| motes | 272% | 43 | 165 |
| uniform, with 1, 5, 50 and 95% skipped | 97%, 87%, 158%, 465% | | 133 to 274 |

An earlier run with 5% skipped, at a load average of 75, gave 107%. Two earlier ones of 0.2.0 took 84 and 99 ns.

## The roofline

| | limit | reached |
| --- | --- | --- |
| bits, room values | 3.9 is the noise itself, or 391% of `kestrel`'s bound; 4.2 with these predictors | 4.8, which allows about 315% |
| time to keep, encode, decode and add | about 200 vector operations for 32 readings and 6 scalar ones for each, by a rough count: 1 ns | 3.1 ns |
| sends a second | 97,000 if each source and relay sends, and is answered, every 20 ms | 87,000 to 90,000 |
| reads for each send | 1 | 1.09 |

Coding is a tenth of the 36 ns that relays and load take for a reading at full speed, and the kernel over half. So the coder was
left three times above its roofline, and the reads were mended instead. There had been 1.87 for each send: on a 10 Mbit/s
segment every packet woke the relay, which could decrypt nothing until the record was whole. A connection now sets `SO_RCVLOWAT` to the
rest of the record. Context switches fell from 155,000 to 109,000 a second, with a sixth more sends.

What remains is paid for each frame, not each reading. At a fixed 250% on the small campus, where frames may leave every 4 ms instead of 20,
relays took 48 ns for a reading, against 24 on `kestrel` at full speed.

A source of one sensor sends a byte less than before. With 2,400 of those, the coder was 1.4% of the processor time, mostly
for its five cold cache lines.

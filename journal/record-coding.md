# Coding records

**Problem.** A record took 52 to 70 bits whatever it held, so room values ran no faster than noise, and kestrel-floors' log grew by
20 to 27 GB a day. A thin link's frame may hold one round, and trees take turns by blocks, so a coder cannot rely on long runs.

**Roofline.** Room values have noise of 4.3 steps, and levels about 190 steps apart. With a perfect predictor, the sum of 24 needs
6.4 bits and the sum of squares 15.0, less one, since it has the sum's parity: 20.4 bits, and 23.5 for 200 sensors. Decoding is a
chain of two codes and a division, which I put at 20 cycles.

**Method.** `build/bench/records_bench motes.csv house.csv`, where the second is the 18 sensors of house-export.csv as
`round,sensor,value`. Each sensor replays a real series from a random place. The losers are in `bench/records/alternatives.h`. The
machine, an AMD EPYC at 2.8 GHz, ran one to four processes a core throughout, so times are rough.

Bits a record. Each column changes one thing of the first.

| values | sensors | chosen | previous value | line | fixed average, 1/8 | squares alone | squares by the sum's change | Exp-Golomb | packed by 16 | arithmetic |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| uniform | 24 | 44.7 | 45.5 | 47.0 | 44.6 | 47.7 | 46.3 | 45.3 | 46.0 | 44.7 |
| uniform | 200 | 47.7 | 48.6 | 50.1 | 47.6 | 50.7 | 49.0 | 48.4 | 49.1 | 47.8 |
| room | 24 | 21.0 | 21.7 | 23.3 | 21.0 | 27.2 | 22.0 | 21.7 | 22.4 | 21.0 |
| room | 200 | 24.3 | 24.9 | 26.4 | 24.4 | 30.6 | 25.3 | 24.9 | 25.8 | 24.3 |
| motes.csv | 24 | 21.5 | 21.6 | 22.0 | 24.7 | 27.0 | 22.5 | 21.9 | 22.8 | 21.5 |
| motes.csv | 200 | 28.1 | 28.4 | 28.5 | 31.8 | 32.5 | 29.1 | 28.1 | 29.5 | 27.7 |
| house.csv | 24 | 31.9 | 32.0 | 32.6 | 34.4 | 35.5 | 32.9 | 32.2 | 33.9 | 31.9 |
| house.csv | 200 | 35.4 | 35.4 | 36.1 | 37.6 | 38.8 | 36.4 | 36.0 | 36.9 | 35.5 |

Writing a record's codes took about 8 ns with Rice, 10 with Exp-Golomb, 4 packed and 55 with the arithmetic coder. Only Rice has a
decoder here.

On real processes, with one function swapped: `grove bench rediris.json --rate 3000`, one run of 4 s each, all results right.
Rice parameters then followed 16 values, not 8.

| `mean_record_bits` | room | motes.csv | house.csv |
| --- | --- | --- | --- |
| chosen | 20.98 | 25.52 | 34.78 |
| previous value | 21.70 | 25.63 | 34.73 |
| fixed average | 21.00 | 28.84 | 36.92 |
| Exp-Golomb | 21.66 | 25.88 | 34.84 |

## What it showed

- **No fixed predictor suits both.** Noise wants an average and real rooms want the last value. A gain that follows the signs of
  the errors matches the better of the two on each. A trend term on top changed no figure by 0.1 bit, and is gone.
- **The spread beats the plan's predictor by a bit,** the parity. It also needs no earlier round, and scales with the count.
- Arithmetic coding gains 0.4 bits at best, for seven times the time. Packing is twice as fast and costs 1.4 bits, which
  kestrel-thin-buildings cannot spare: it reaches 258% of its bound.
- The real stream adds 2.2 bits at one round a partial of 16 series. Blocks of 8 on four trees add 0.4 bits to room values and
  2.1 to motes.csv. Half skipped, a record takes 32.5 bits for room values and 47.4 for uniform ones; the flow model allows 72.
- **It is twice the roofline in cycles:** 16 ns to encode and 14 to decode, and 27 each where counts change. The profile
  has no hot spot. Building for x86-64-v3 gained 5%, so there is one plain path. Coding across series in vectors came
  later, in [records-in-lanes.md](records-in-lanes.md). Reading old rounds from the log pays the 14 ns too.
- **I guessed that covers would not matter.** On the busy machine stragglers made 5.5 new covers a round in kestrel-floors' log,
  which took 5,234 bytes a round, 2,250 of them records. With unchanged series given by id, the same partials take 2,616.
- **The log misses its 8 GB a day.** Over 20 s at 40 rounds/s, kestrel-floors took 9.8 GB a day with eight processes a core, and
  8.3 with its segments on four relays, where fewer partials straggle. Its calmest seconds were at 7.8.
- Where trees take turns in short blocks, real readings are dearest: kestrel-thin-buildings made 200% with motes.csv, and 169
  and 175% in earlier runs that each stalled once.

# Minimum and maximum

**Problem.** A variance says that some room is far from the rest, but not how far or which. A metric should be able to ask
for its exact extremes and their sensors, at no cost to the others.

## Finding the sensors

| option | |
| --- | --- |
| Ask the home relays | They would have to keep raw rows, and the answer is gone when a relay fails or the round is old. Not built. |
| Send ids in spare capacity | As with the names of skips, the answer would be missing just when the campus is busy. Not built. |
| Always carry the id | Chosen. With ties going to the lowest id, a merge is the same in any order, so the sensors are as exact and as durable as the sums, in windows too. |

The price is bits that the bound does not charge. For 24 sensors of 16,500 steps over 512 rounds, the two values and two
ids add 22.1 bits to a record of steady rooms and 41.1 to one of uniform noise (`TheSizeOfExtremesFollowsTheSpread` in
`moments_test`). The bound charges 32. The sums of the same records take under 22 and 46 bits of the 72 that it charges for
them, so the whole record stays below the bound's. Sensors of a series whose ids lie far apart cost more.

The code learns nothing from earlier partials: the record already gives the mean and the variance, which say where the
extremes lie. So slots, checkpoints and the models of other series stay as they were.

## Costing other metrics nothing

Extremes lie beside the records, not in them: in partials, in a relay's table and in the table of rounds that readers fill.
Putting them in `Totals` alone was simpler, but would have grown every cell from 48 to 80 bytes. The flag is a bit of the
metric's steps, so covers and leases of other metrics keep their bytes. Turning it on makes a new metric, as a change of range
does, so no window mixes readings with and without extremes.

Under cachegrind, without extremes, `records_bench` ran 47.99 billion instructions before and after, and `readings_bench` on
`kestrel` 61.7 before and 61.4 after.

## What they cost

`grove bench --rate max --warm-up 6 --seconds 8` on `kestrel-thin`, with paced links. One run each, on 32 shared cores with a
load average of 20 to 45.

| extremes | values | bound | rounds/s | of the bound | bits a record | relays' ns a reading |
| --- | --- | --- | --- | --- | --- | --- |
| none | uniform | 1,630 | 2,676 | 164% | 44.4 | 68 |
| every metric | uniform | 1,210 | 1,320 | 109% | 87.6 | 128 |
| every metric | room | 1,210 | 2,056 | 170% | 47.2 | 94 |

## They cannot be subtracted

Results subtracted in three places.

- Most of a 5 s window was read as its summary less the rest. A campus with extremes reads it from the log.
- A view that the summaries had overtaken took the newer entries off again. If one of those holds an extreme, the range is
  now halved down to its window, which is read from the log.
- A minute copied from another replica is stored less the rounds still kept here. Its extremes stay those of the whole
  minute, so a range from the archive may not end inside it.

## What the simulator found

Larger records moved the timing of one locality seed, in which bystanders then waited 105 ms. A first guess, frames that
overshoot their room, was wrong. A leaf's link had been cut for 1.5 s without closing, and the 300 rounds that it held reached
the parent in the main lane, where the oldest go first. A relay now sends such rounds aside, and the wait is 42 ms.

# What `grove plan` says of the disk

## The problem

For 800,000 series of one sensor and rounds of 60 s, the plan promised "up to about 1.9 GB a day", and 5.4 were written. To find the whole kind,
29 shapes ran for a minute each on the programs of 0.7.0, with one replica and uniform values. Each ran once, on a shared machine.

Bytes of log for each round. The estimates also hold summaries, which are up to 15% of them. Unless a row says otherwise there are 10,000 sensors on 100 segments,
in 500 series, with rounds of 1 s.

| punctual senders | written | old estimate | new |
| --- | --- | --- | --- |
| as above | 2,900 | 3,306 | 3,323 |
| rounds of 25 ms | 2,825 | 3,241 | 3,249 |
| with extremes | 5,588 | 6,783 | 6,807 |
| steps of 0.000001 | 5,314 | 5,844 | 5,862 |
| one series | 67 | 53 | 56 |
| 200 relays at the collector, 800 series of 5 | 11,131 | 6,170 | 11,771 |
| 10,000 series of one, with extremes | 26,814 | 20,392 | 34,465 |
| 20,000 series of one, 60 s | 41,361 | 37,875 | 45,487 |
| 200,000 series of one, 60 s | 879,602 | 378,356 | 1,081,843 |
| 800,000 series of one, 60 s | 3,960,572 | 1,513,293 | 4,327,196 |

| gaps and lateness | written | old estimate | new upper figure |
| --- | --- | --- | --- |
| half skipped | 4,445 | 3,306 | 46,471 |
| half skipped, one series | 1,514 | 53 | 8,895 |
| loggers of 1 s | 6,886 | 3,306 | 46,471 |
| loggers of 1, 2, 3, 5 and 10 s | 12,453 | 3,306 | 46,471 |
| the same, with extremes and 10% skipped | 22,033 | 6,783 | 84,228 |
| 8 real gateways, 800 sensors in 40 series, each reading 0 to 10 s late | 2,039 | 305 | 3,793 |
| the same in 800 series | 3,084 | 1,568 | 8,743 |
| the same in 40 series, with rounds of 10 s | 18,709 | 305 | 70,518 |

## The causes

- A chapter ends at 4 MB as a reader holds it, and the next describes every series again, for about 3 bytes each. From about 200,000 series that is every round.
- A chapter remembers 64 covers. With more children at the collector, it describes each in every round.
- Skips have names, and each wave of late readings has records of its own.
- Rounds of over 1 s have no waves, so a late reading can take an entry of its own.

## Options

| option | verdict |
| --- | --- |
| Multiply by a margin. | The error runs from 0.8 to 61 times. |
| One true upper limit: an entry for each reading. | About 90 bytes a reading, 300 times the first row. Nobody could size a disk by it. |
| Two figures, each with its conditions. | Chosen. The first is 0.84 to 1.29 times what was written, and the second 1.7 to 29 times. |

Two guesses were wrong. Describing a series was put at 8 bytes, which fitted 200,000 series and doubled the figure for 800,000: chapters are shorter than was thought, and
descriptions cheaper. And the made-up loggers never showed the last cause. Only real gateways did, at 11 times the first upper figure.
A third guess was that readings spread evenly over a round, so that 10 s made a sixth of them late for one of 60 s. With 200 sensors that all read in its last second,
a gateway wrote 23.4 MB a day against an upper figure of 4.4. Every reading now counts as late.

The plan also said nothing of the archive, which with rounds of a minute grows faster than the log. It now gives that too.

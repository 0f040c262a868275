# Line protocol at speed

## The problem

The aim is twice VictoriaMetrics on the same core and lines. The gateway stood at 0.6 to 1.9 times, and loggers at 250 rounds/s
got 43% of their offer through: all admission ran under one lock, a reading at a time.

`bench/gateway/line_rate.py` makes the comparison: 24,000 sensors on 500 segments, 8 senders, one core each for the gateway and
the peer. It favours the peer, which syncs nothing and is timed until its last answer, while the gateway syncs and is timed until
the last reading is saved. All figures are from 8-core virtual machines (AMD EPYC), whose speed drifts by a third between runs.

## The roofline

An estimate in cycles for a line of 45 bytes: 10 to receive, 10 to compare its text, 35 for the decimal, 10 for the time, 15 for
the cell and the digest, 30 to pack and log, and 50 to unpack, code and encrypt. That is 160, or 16 million readings/s at 2.6 GHz.
The gateway takes 570 with four fields a line, 720 in large posts and 1,250 in plain ones, of which the kernel has about 40%.

## Results

Millions of readings/s. Before is one run, and the others are medians of three. Each ratio is within its own run.

| shape | before, and its ratio | now | peer | ratio | its range |
| --- | --- | --- | --- | --- | --- |
| plain, 5,000 lines a post | 1.64, 1.3 | 2.08 | 0.98 | 2.1 | 2.1 to 2.2 |
| 200,000 lines a post | 2.45, 1.9 | 3.63 | 1.06 | 3.4 | 3.0 to 4.2 |
| four tags | 0.96, 1.0 | 2.11 | 0.76 | 3.1 | 2.4 to 3.9 |
| four tags and four fields | 1.85, 1.3 | 4.57 | 1.11 | 4.2 | 3.0 to 4.3 |
| a tag with the unit | 1.02, 1.0 | 2.32 | 0.90 | 2.6 | 2.0 to 3.0 |
| gzip | 1.31, 1.2 | 2.04 | 0.85 | 2.3 | 2.1 to 2.6 |
| 100 rounds of a sensor in a row | 2.17, 0.9 | 3.58 | 2.01 | **1.8** | 1.8 to 2.2 |
| 1,000 lines a post | not run | 1.56 | 0.94 | **1.5** | 1.4 to 1.7 |
| 100 lines a post, 32 senders | 0.37, 0.6 | 0.54 | 0.67 | **0.95** | 0.7 to 1.0 |

## Each change by itself

One change was turned off at a time. Medians of three, on another machine than above.

| change | shape | without | with |
| --- | --- | --- | --- |
| known lines: a repeated line is one comparison and its numbers | four tags | 0.84 | 1.95 |
| runs: an input sorts its batch by sensor before it takes the lock | 200,000 lines | 3.60 | 4.71 |
| [single digests](proving-retries.md) are not stored under load | 200,000 lines | 3.55 | 4.71 |
| a request skips the walk over all leases while nothing has changed | 100 lines | 0.37 | 0.53 |

Three more were not timed alone: filled cells as plain bits in memory, a write that visits only the leases that changed, and
timestamps read eight digits at a time. In the first profile the roaring library had 6%.

Runs matter most with several cores. With all else in place, loggers at 250 rounds/s got 88% and 53% of their offer through on
buildings and tenants, because admission missed the cache for each reading while it held the lock. With runs they got all of it
in seven runs of eight, and 99% in the other. A flush of 10 s takes 6 s of posts in a row, so a run that ends during one cuts it short.

A known line is a memory of what the general parser decided, so the rules stay in one place. A line is learnt only if nothing
in it depends on its numbers or on the time, and any refusal goes back to the general parser. Tests compare both ways on random
input, for known lines and for runs. Lines in an order that changes from post to post, or with a field that names no sensor,
are still read in full.

## What failed

| idea | with | without | where |
| --- | --- | --- | --- |
| Pass rows every 100 ms while the gateway is short of processors | 1.06 | 1.30 | 62eeb07; 1,000 lines, one run |
| Wake only the senders whose write has ended | 0.53 | 0.51 | bdec47a; 100 lines |

The first was a wrong guess. The loop's thread takes a third of the core, and frames seemed the reason, but it still took a third.

## What is left

A post of one round makes a strip of about 7 bytes for each reading, which is packed, logged, checkpointed and unpacked by
itself. A strip that runs across sensors would mend that. At 100 lines a post, the kernel has two thirds of the time, mostly in
switching threads. A conversion of units takes 400 ns, under a lock.

# Checking every result without becoming the bottleneck

## The problem

A run at full speed has over 100 million readings and 3.8 million results a second on one machine, and ten
times the readings across hundreds of hosts. Those hosts' records are gathered on a machine that cannot reach
the cluster, and must be small.

## Options

| option | cost | outcome |
| --- | --- | --- |
| Keep exact sums for each round and series | 840 series x 70,000 rounds x 40 bytes = 2.4 GB for an 18 s run of kestrel-floors, on each side | Not built. |
| Keep only verdicts, and compute all readings again from the seed | The generator makes 438 M readings/s on a core (344 M untidy), so 70 s at 1.2 G/s is 190 core-seconds, and all results must still travel | Not built. Only refused readings are computed again. |
| A linear fingerprint for each span of rounds | 32 bytes a span | Chosen. |

With fingerprints, kestrel-floors at 4,545 rounds/s took 3.0 cores of load and 0.13 of checker, on a 32-core
machine that other work kept busy. In the profile, making and adding up readings was the load's largest
function of its own, and the kernel's sockets most of the rest. So the generator stayed scalar.

The price: a mismatch names a round, or across hosts a span of rounds, and not a series.

## A crashed source

Its unanswered readings may or may not be counted, and it will never hear. Accepting either would check
nothing. Its successor offers other values for those same rounds, so each is decided: the old value must be
counted exactly where the new one is refused.

## What went wrong

- With 24,000 connections, 0 sources attached in 10 s. Each of 8 workers dialled 3,000 at once, and every
  handshake outlasted its dial's patience. With 128 at a time all attach. Real sensors have a processor each,
  so this was the load's fault.
- The workers first shared one session, and Linux's autogroups give each session an equal share, against
  500 relays with a session each. At 24,000 connections and 40 rounds/s, a session for each worker took the
  load's own p99 delay from 770 to 227 ms and its CPU from 4.3 to 7.7 cores. The machine was saturated in both
  runs, with load averages of 55 and 90. `offer_delay_p99_ms` was added so that such a run shows for what it is.
- Finality was first timed on one stream. With the leader paused it saw no final round for 2 s, while sources
  heard `saved` again after 414 ms. Now it listens to every replica.
- A successor's refusals were expected to be `already_reported`. Rounds that are final give `late`.

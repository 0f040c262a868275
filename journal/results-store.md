# Where results are kept

**Problem.** At the bound, kestrel-floors gives 3.3 million records a second to each of three replicas, on a machine
that also runs the relays. The log already holds every accepted partial, so a results database would be a second copy.

Figures are from `bench/results/`, with 840 series, on a shared 32-core machine at a load of 30 to 45.

| option | CPU a record | more disk a record | a replica's cost at 3.3 M records/s |
| --- | --- | --- | --- |
| a SQLite row for each result (`row_store_bench`) | 524 ns | 18.5 bytes | 1.7 cores |
| a SQLite row for each round (`row_store_bench`) | 46 ns | 9.8 bytes | 0.15 cores and 32 MB/s |
| read the log; index chapters and keep summaries (`results_bench`) | 5.3 to 7.3 ns | 0.08 bytes | 0.02 cores |

The first two count only the inserts, not the adding up that would come before. The third counts all of its work except
reading the log from disk: the benchmark's log is generated as it is read.

**Choice.** Read the log. Readers then pay for the adding up: 32 to 78 million results a second as binary, and 1.4 to 2.9
million as JSON, where formatting dominates. Provisional results need no code of their own, since they are the same sum
over fewer partials.

**Finding a round's chapters.** A chapter's rounds are not in order: a building that returns after 45 s writes old rounds
among new ones. Two numbers never fall, though: the highest round reached, and `final_below` when the chapter opened. They
bound a search, and up to 16 spans in each chapter rule out most of what lies between. Long outages later broke this search:
see [provisional-results.md](provisional-results.md).

**Restarts.** Which partials were rejected is known only by applying the log, so the index cannot be rebuilt from a
chapter alone. The replica therefore restores from a checkpoint that the index has reached, and the ordinary replay
refills it. A lost or damaged index is the same path from the start of the log, not a repair tool.

**Wrong guess.** The first version indexed every accepted partial. A gateway whose sensors are away still sends partials
of nothing but skips, and each status call would have read back through all of them to find the newest reading. They are
now left out of the index.

# Summaries follow the clock

**Problem.** A day at 40 rounds a second with 840 series is 2.9 billion records and a log of 18 GB. One pass over it took
15 to 21 s of CPU, and a query must answer in under 1 s.

Summaries over powers of two of rounds would be simplest, but users ask for minutes and hours, which would cut through
one at every edge. Windows of 61 s show that cost on the summaries as built:

| query over the day | rows | four runs, least to most |
| --- | --- | --- |
| the whole day, by series | 840 | 0.006 to 0.010 s |
| by hour and series | 21,000 | 0.035 to 0.069 s |
| by 10 minutes and series | 121,800 | 0.22 to 0.35 s |
| by minute, whole campus | 2,882 | 0.041 to 0.074 s |
| by 61 s, whole campus (edges from the log) | 2,834 | 1.6 and 1.9 s (two runs) |
| by minute and series | 1,210,440 | 2.3 to 2.9 s in 13 pages; 0.77 s as one stream (one run) |

So summaries cover 5 s, 1 min, 10 min, 1 h and 1 d of Unix time. They take 231 MB a day, 1.3% of the log. The last row is
bound by the size of its answer: a page is made whole before it is sent, and a stream is not.

An edge that takes most of a 5 s summary is now that summary less the other rounds. Over 6 hours by 61 s, with both
versions running side by side once on a busy machine, that took the query from 0.80 s to 0.50 s.

# Empty rounds

Live sources may start at round 10^8, so not every round can have rows. Listing none of the empty ones would hide a round
in which every reading was refused. Listing gaps only when they are short would make a round's rows depend on later rounds,
so a follower and a later reader could disagree. An empty round is therefore listed if one of the 100 before it has a
reading, which depends only on final rounds.

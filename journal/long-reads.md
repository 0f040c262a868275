# Long reads decode ahead, and store nothing more

**Problem.** One series over 265,000 rounds of 840 took 5 s, and 7 s windows 2.3 s, before records were coded. The aim was 0.5 s.
Coding made it harder: a chapter is one stream of bits, so one series costs the decoding of all 222 million records. In a
profile of the benchmark's queries, that was 59% of the time.

| option | what it would cost | tried |
| --- | --- | --- |
| Summaries of each second | By estimate 0.8 GB a day, when the log already misses its 8 GB. It does nothing for one series. | no |
| A second copy by series | About the log's size again. | no |
| Offsets of series within a partial | Bits in every partial, and most of a live log's partials are of one round. | no |
| Decode chapters ahead on threads, and add up only the chosen series | Up to 12 threads for as long as the query lasts. | chosen |

Read-ahead starts at a reader's third chapter in a row and grows by two with each, so followers and short queries start no
thread. Windows of 61 s skip chapters and get none.

| load average on 32 cores | one series | 7 s, whole campus | 7 s, by series |
| --- | --- | --- | --- |
| about 120, under `perf` | 1.69 s | 1.71 s | 3.42 s |
| about 60, two runs | 0.70 and 0.82 s | 0.98 and 0.99 s | 1.6 and 1.9 s |

All miss, and no idle machine was measured. The last column is also bound by its 795,480 rows of JSON, which one thread writes
at 2 to 2.6 million a second. Summaries of a second are the next step for windows, if the disk can be spared.

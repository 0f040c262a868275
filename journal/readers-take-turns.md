# Readers take turns on half of the processors

**Problem.** 32 readers of 60,000 series ran at once beside the event loop. On two cores it missed its heartbeats, and the
replica lost the lead. Each reader also held about 75 MB.

**Design.** A reader works only while it has one of (processors / 2) turns, gives it up after 5 ms and before any write, and queues behind
those that have worked less. Decoding ahead uses only spare turns. An answer takes its estimated memory from 256 MB before it is made,
and from another 256 MB until it is sent. Scrapes that arrive together share one text. Selections point to the campus's tags, and streams
send a large round in parts.

| option | | |
| --- | --- | --- |
| A low priority for readers | A starved reader may hold a lock that the loop needs, and on a full machine its stream would fall silent. It bounds no memory. | not built |
| Fewer running queries | A long query would block short ones, and streams and `/metrics` are not queries. | not built |
| Turns | | chosen |

`bench/results/crowd.py --seconds 5`, on a quiet machine, with the leader on two processors. Each figure is the median of three runs.

| 32 readers of | ack before, ms: p50, p90 | after | elections in all runs, before | after |
| --- | --- | --- | --- | --- |
| nothing | 1.9, 54 | 1.8, 26 | 0 | 0 |
| `/v1/latest` | 2.0, 85 | 2.6, 46 | 3 | 0 |
| `/metrics` | 279, 1,024 | 2.2, 62 | 0 | 0 |
| `window=all` | 2.2, 2,281 | 2.5, 81 | 3 | 0 |
| `/v1/events` | 427, 1,151 | 2.7, 66 | 1 | 0 |
| `/v1/ages` | 526, 2,216 | 2.3, 49 | 1 | 0 |
| `/v1/status` | 13, 1,812 | 2.4, 61 | 1 | 0 |

The leader's peak fell from 1,826 to 2,522 MB to 781 to 832 MB, of which 270 are there without readers. 32 streams set that peak; queries
reach about 500 MB. Before, no reader of results got an answer within the 5 s.

**What misses.** The aim was that readers add at most half. The median just meets it. The p90 is two to three times that without readers. It is a
probe that waits while the loop takes in a round of 60,000 series. Each figure has only 100 samples, and without readers the p90 ranged from 2 to 57 ms.
Turns follow the processors that a replica may use, and not a container's quota of time.

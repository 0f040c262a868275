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

The p90 was still two to three times that without readers, so it was traced.

## The p90

The probes now send at random moments, and the bulk and the crowd have processes and processors of their own. Each figure is one run of 10 s, on
quiet machines of 8 cores.

| p90 of acks, ms | no readers | `/metrics` | the worst other path |
| --- | --- | --- | --- |
| as above | 75 | 58 | 111 |
| readers at nice 10 | 63 | 75 | 119 |
| readers in `SCHED_IDLE` | 85 | 81 | 90 |
| new covers looked up in one pass | 3.8 | 12.3 | 7.8 |
| and large writes in turns | 3.9 | 23.1 | 5.2 |
| and short writes and steps; three runs | 4.6, 4.0, 5.4 | 4.8, 4.1, 4.6 | 5.2, 6.2, 6.2 |

We had guessed at priorities and at the upkeep thread. But without any reader the loop stalled for 180 ms a round, and 57% of its time went to looking up
the series of new covers. The p90 lay on the slope of that stall, where a little more moves it far.

That left the sending, which took no turn: 32 threads copied one scrape at once, and the loop waited for a processor 15% of the time. Turns for writes
did not help at first. One write could last for a whole answer, and making a scrape had long steps, so writers gave up waiting and all went together.
Now a write is at most 512 kB, and a scrape steps at each series. Turns also follow a cgroup's quota of time, as of the start.

**What misses.** Of 18 figures in the last three runs, one p90 is over half more than its run's without readers: 6.2 against 4.0 ms, for streams. The means are within 31%.
The p99 of 200 samples is 7 to 20 ms, against 6 to 16. The upkeep thread takes no turn, since a crowd would then hold up retention.

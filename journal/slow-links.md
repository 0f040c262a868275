# A link that is slower than stated

**Problem.** A plan fills the links that set the bound, and credit holds the whole campus to the slowest tree. So one link at a
tenth of its stated rate cuts the campus to a tenth, until Grove notices it. [The design](../docs/architecture.md#slow-links) had been
tested only on a ring of three relays.

**Method.** `bench/study/study.py CAMPUSES slow_links --real FILE`. A campus of 500 relays runs at full speed, as real processes
with kernel links (the study's page, `bench/study/README.md` of commit d34dec0). The kernel slows one of the links that set its bound for 60 s, and the
nodes are not told. The run goes on for 60 s after the link is healed. `grove status` is read twice a second. Every result was
checked, and none was wrong. Each row is one run, kept in [figures/designs.jsonl](figures/designs.jsonl).

| campus and link, Mbit/s | commit | new bound | named after | 80% of the new bound after | share of it, last 15 s | whole 60 s | healed: no longer named after | used in full after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| kestrel-floors, 100 to 10 | 526b6ac | 2,313 | 13 s | 21 s | 99% | 68% | 6 s | 11 s |
| | **7bfabc1** | | 6 s | 6 s | 121% | 109% | 4 s | 8 s |
| kestrel-thin-buildings, 1 to 0.1 | 526b6ac | 146 | 5 s | 21 s | 111% | 79% | 18 s | 28 s |
| | **7bfabc1** | | 6 s | 9 s | 113% | 93% | 10 s | 19 s |
| kestrel-thin-tenants, 0.1 to 0.025 | 526b6ac | 226 | 20 s | 41 s | 136% | 63% | 55 s | over 60 s |
| | **7bfabc1** | | 19 s | 21 s | 121% | 91% | 51 s | over 60 s |
| kestrel-thin, 0.1 to 0.05 | 526b6ac | 1,359 | 9 s | 8 s | 109% | 107% | 28 s | 40 s |

The rate is a mean over 5 s, timed from their start. All runs had 16 cores. The thin campuses shared them, and kestrel-floors needs
more: before the fault it ran at 2,400 and 2,900 rounds/s, and kestrel-thin at 1,500.

## What the operator sees

```
1 link slower than stated: core0 to collector (0.0996 of 1 Mbit/s).
```

The first figure for the slowed link was within 40% of its true rate in every run, and within 6% on 7bfabc1. The rate that the
plan carries falls with it, and rises with the new trees. In four of the seven runs the link was first shown as down for up to
4 s, since its full queue delays the signs of life.

## What the first runs found

| fault in 526b6ac | cause | change in 7bfabc1 |
| --- | --- | --- |
| kestrel-thin-buildings ran at a fifth of its new bound for 15 s after the link was named. | The leader waited for five windows without news, and each new measure of the same link was news. | If over half the rate is lost, it plans at once. |
| kestrel-floors named 866 healthy links as slow, and the leader lost its term. | All links were tried at once, which measured the processors. | Trials are spread over 2 s, and a short one must fail twice. |

With every link halved, that early plan leaned on links that had not yet been tried, and the audit got 79% of the remaining bound. Since
0fdd40c it is made only when two thirds of the rate are lost. The runs above were not repeated.

## What is left

- Final rounds stopped for up to 5 s while the link was being found, and for 1 to 3 s at each change of plan.
- kestrel-floors still named 36 healthy links, for up to 17 s, with its processors full. The plan did not suffer.
- On a link of 25 kbit/s a measure needs 12 packets, which take 6 s, and repairs start it again. The status showed it as down for a moment,
  and then no problem for 11 s, while the campus ran at under half of its new bound.
- That link is tried only every 90 s or so, to keep padding off it. It was seen to be whole after 51 s, but the run ended before the five
  windows that the leader then waits. The campus ran at 290 rounds/s meanwhile, which is above its bound, against 367 before.
- The second run of kestrel-floors had two bursts of repairs, one of them just before the fault, in which up to 108 healthy links
  passed for down. In 7bfabc1 relays could starve on a full machine, which 9b54797 fixed. A third run, of c52f518, had no such burst.

## A run in which the link stopped

In that third run the link was shown as down after 0.3 s and for the whole minute, and came back 0.7 s after it was healed. The campus ran
at 115% of the new bound without it. The run is not in the table, since the link had most likely stopped altogether. When a token bucket's
burst is lowered in place, an offloaded packet that is already queued and is larger than the new burst never leaves. We reproduced
that with `tc` alone, from 100 to 10 Mbit/s. So in c52f518 `grove fault rate` could cut a busy link whose burst is above two packets.
It now replaces the queue whenever the burst changes.

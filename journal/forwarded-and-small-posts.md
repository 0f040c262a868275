# Forwarded posts, and the limit for small ones

This goes on from [small posts](small-posts.md).

## The problem

On one core a gateway missed twice VictoriaMetrics's rate in three shapes of `bench/gateway/line_rate.py`: 0.95 with posts of 100 lines, 1.7 with 1,000,
and 1.8 with 100 rounds of a sensor in a row. Posts of 100 lines to the host that stands by made half the primary's rate.

Unless it says otherwise, a figure is from a virtual AMD EPYC whose load average was 100 to 400, with the gateway favoured on its core. Equal runs differed by
up to a third in processor time, so only large gains and shares within one run can be believed.

## Where a post of 100 lines goes

It took 175 µs in the profiled run, and 1,787 syncs served 24,000 posts.

| part | share | of which |
| --- | --- | --- |
| the 500 links | 34% | Sending and receiving in the kernel 15%, TLS 6%, and Grove's own code 10%. It is 2,000 turns a second at about 130 µs, whatever the posts' size. |
| sending the answer | 14% | Half of that is waking the client on another virtual processor. |
| admission | 11% | Mostly misses of the cache. |
| waiting for the request and for the write | 11% | Two sleeps. |
| the journal | 13% | The sync and the writes 6%. |
| parsing the lines and the head | 5% | |

## The limit

Two minimal servers were given the same posts on the same core, three times in turn with the peer. Each has one thread, and parses nothing.

| server | µs a post by the clock | of its processor | times the peer's rate |
| --- | --- | --- | --- |
| It answers 204 at once. | 50, 52, 76 | 21, 27, 30 | 3.1, 3.4, 2.8 |
| It appends and syncs once for all posts that have come, and then answers. | 118, 134, 189 | 30, 31, 38 | 1.3, 1.3, 1.1 |
| VictoriaMetrics | 153, 178, 210 | 152, 177, 207 | 1 |

The script's 32 Python senders set the first row: 1.2 s for all posts, where twice the peer's rate allows 1.8 to 2.1 s. The gateway is also timed until its last reading
is saved, which came 0.2 to 0.9 s after the last answer, since late readings wait up to a second for their wave. So a gateway that took no time and never synced would only just
meet the target. The second row is no strict limit, since that server reads nothing while it syncs and the disk was shared. But a gateway must sync, so
**the target for 100 lines cannot be met in this benchmark.** What is left to gain needs one connection for all segments of a relay, and answers sent by the thread that syncs.

## What changed

| change | its own gain |
| --- | --- |
| A known line is expected again, as well as its successor. Before, each change of sensor in a backlog cost two full parses, since a line's successor kept turning into itself. Texts are compared inline. | `parse_rate`, best of 12 in turn: from 11.4 to 26.7 million lines/s with 10 of a sensor in a row, from 22.5 to 28.1 with 100, and 4 to 7% in the other forms. |
| While the processors stay full at the longest gap, the links leave out every second beat. | The links' time fell from 0.57 to 0.52 of the connections' time with 1,000 lines, and from 0.50 to 0.39 with 100, as means of two to five runs. That is 3 and 6% of a post, where I expected 15%. |
| A write waits up to 1 ms for forwarded answers to leave, and for forwarded posts to join it. Their threads are kept for 2 s. | Posts of 100 lines to the standby went from 0.18, 0.18, 0.19 and 0.21 million readings/s to 0.28, 0.32, 0.36 and 0.37. The primary took 0.36 to 0.52. With 5,000 lines nothing changed. The two parts were not timed apart. |

The first two together took a reading with 100 rounds in a row from 201 and 232 ns to 151 and 180, and a post of 100 lines from 131 and 152 µs to 105 and 145.
With 1,000 lines the two pairs showed no gain in the whole.

Forwarding was slow because its connections share the journal's thread. The primary got the standby's acknowledgment and the new posts together, and began the next
sync at once. The answers to the last write waited for that sync, and the new posts missed it. So by the order of the code a post took four syncs, where a direct one takes two.
A thread of their own for those connections would need a second listener. A sync in the background would let a host with a hung disk go on giving signs of life. Neither was built.

**That change was reverted,** since the quiet runs below showed no gain for it. A left-out beat delays the way to the collector by 250 ms at most, and only in a gateway with hundreds of segments and full processors. It is not left out if the lateness is so
short that the pause would pass for a freeze. The gain is small because the first 200 ms of a burst and its tail run at shorter gaps, and one dip of the use ends the skipping.

## On an idle machine

These are three runs in turn on 32 idle AMD EPYC cores, before and after. The later build also had the prefetch below and changes to the data path. Forwarding was not timed there.

| shape | times the peer's rate, before | after | million readings for each second of processor time: the medians |
| --- | --- | --- | --- |
| 100 lines | 1.07, 1.08, 1.02 | 1.06, 1.31, 0.97 | 0.81, 0.85 |
| 1,000 lines | 1.86, 1.99, 1.87 | 1.96, 2.01, 1.84 | 2.47, 2.38 |
| 100 rounds of a sensor in a row | 1.77, 2.00, 1.77 | 2.49, 1.73, 2.15 | 4.72, 4.90 |
| 5,000 lines | 2.93, 2.85, 2.84 | 2.92, 2.92, 2.81 | 4.04, 4.06 |

The ranges overlap in every shape, so **no gain is shown, and all three shapes still miss the target** in their worst run. In particular, nothing here shows that leaving out a beat is worth its delay.

## What failed

- **No empty rows while the beat is long.** Such rows come too late to merge with other gateways' anyway. I expected fewer frames, and no wait for the last wave. But in all three shapes
  nearly every turn has a filled row, so the links' share stayed at 0.61, and the tail at 0.5 to 1.1 s.
- **Prefetching each lease of a batch.** Four dependent misses are over half of `store_sheet`. Overlapping them took admission from 17.9% of the gateway to 16.3%, which did not pay for the code.

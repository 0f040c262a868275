# Samples of each sensor

**Problem.** One sensor that read 12 °C high raised a floor's variance from 0.06 to 20. Sums cannot name it, and `extremes` is off
by default, costs every record, and names only one sensor at each end.

**How values travel.** These were weighed on paper, and only the last was built.

| option | against it |
| --- | --- |
| in the partials and the log | It would cost full links their rate, and the disk more than the results of a slow campus. |
| the leader asks a relay when someone looks | Nobody could be told without looking, and a sensor that reports every 15 minutes would need the relay to keep values anyway. |
| each relay sends to the leader, as UseNews does | Only the first link would be asked for room. The full one is usually the last. |
| hop by hop, each relay keeping the newest of each sensor | A core relay holds up to one sample for each sensor below it. |

A relay sends only after it has measured its link under 70% used, and then 2% of its rate. Once every sensor of a source has given
its sample, the relay does not look at a frame until the next 5 s begin. Only sensors that skip are searched for, in rows, waves and
supplements alike. Followers get 4,096 samples with each bulletin, in an endless tour, which needs no acks and no catching up.

**The cost.** `grove generate --relays 30 --group-by floor --link-scale 0.01`, whose links have 0.1 to 10 Mbit/s, under
`grove bench --seconds 25 --replicas 1`. One run each, side by side on a busy machine, so small differences mean nothing:

| | samples sent | not sent |
| --- | --- | --- |
| `--rate 40`: rounds/s | 40.0 | 40.0 |
| saved after, p50 and p99 | 40 and 108 ms | 41 and 105 ms |
| `--rate max`: rounds/s | 1,046.4 | 1,046.9 |

That was before the flow control of protocol 3. With it, and with samples, 500 relays and 24,000 sensors at the same scale carried
40.0 rounds/s for 20 s and refused nothing. Under `grove load --loggers 3,6`, all 480 sensors of 10 relays had a sample 2 to 5 s old.

**What failed.** The first version also waited for an empty queue. But a relay queues its partials just before, so a link that was
30% used lost many of its turns.

**Who is far.** The median and the median deviation, since the wrong sensor would itself widen a standard deviation: among six it
can never be more than 2.2 of those from the mean. Peers that agree exactly have no deviation, so there is a floor. A share of the
range alone misses a meter whose range is a thousand times too wide, and a share of the value alone misses 12 K in 294, so the
smaller serves. The two minutes are of the samples' rounds: by the clock, one bad reading of a slow sensor would be enough.

An outlier is no problem in the status. A server room is one for ever, and a campus that is always "Degraded" hides real trouble.

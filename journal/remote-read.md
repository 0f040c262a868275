# Prometheus's remote read

**Problem.** Dashboards saw only scrapes, so an outage left a hole though Grove had every reading.

Prometheus sends a start, an end, a step and a range, but not the times at which it evaluates. It looks only five minutes back from
each, so a point anywhere else is either unseen or stands for the wrong time.

| where points go | verdict |
| --- | --- |
| At multiples of the step, or back from the end | Not built. Right only if the client aligns its query, as Grafana does and `query_range` need not. |
| From the start plus the lookback or the range | Chosen, and tested with a step of 100,003 s from an odd millisecond. Another lookback goes in the URL. |

A range of Prometheus 2 includes both ends, so its points are a millisecond early, or `sum_over_time` would have a step too many.
A stale marker follows each run of points, or a gap would show the last mean. Prometheus 3 starts a millisecond later, which the code
allows for. Only Debian's Prometheus 2 was run.

Wrong guess: that a subquery's step is not sent. It is, but nothing says that it is a subquery, whose times are multiples of the step.

The series have no `job`, so existing dashboards, which name one, do not count them beside the scrapes. The rooms' alerts now ask for one.

Through Prometheus, with daily steps over hourly rounds, three runs on a busy machine:

| query | 20 series, a year | 2,000 series, 90 days |
| --- | --- | --- |
| one series' mean | 2 to 8 ms | 3 to 6 ms |
| the weighted mean of all | 25 to 43 ms | 726 to 780 ms |
| all by band | 10 to 16 ms | 462 to 532 ms |

Prometheus adds up series itself, so a whole portfolio costs a sample for each series and step, and is refused past 4 million.
Streamed chunks would lift that limit.

# Prometheus's query API

**Problem.** A buildings firm's engineer could not add Grove to Grafana. Remote read needs a Prometheus in between, has no lists of labels, knows only
the tags of `group_by`, and makes Prometheus add up a sample for each series and step, which was refused past 4 million.

**The rule** is that every answer equals Prometheus 2.42's on the same samples. So the design had to find speed without changing any answer.

## The design

| question | chosen | the other ways, none of which was built |
| --- | --- | --- |
| Who evaluates? | Grove, in C++. | Prometheus's own engine is in Go, and would see only single samples, so it could not use the minutes and hours. |
| The parser | PEGTL, whose rules call a builder. One file has the grammar. | PEGTL's parse tree allocates a node for each rule that it tries. Bison would add a generator to the build. |
| The order of work | A series at a time, pushed to the parent. `sum` then holds only its groups. | A step at a time, as Prometheus does, holds every series of every step: 400 MB for 50,000 series and 1,000 steps. |
| How rollups get in | Each function says what it needs of a range, and the source may give fewer samples that leave this the same. The evaluator has no second path. | Rewriting queries of known shapes into calls of `/v1/results` would be quick for those shapes, and would state each rule twice. |
| Memory | An estimate of at most 32 MiB, and a second attempt with 128 MiB. | A true bound before evaluating needs the number of groups, and is far too high for sums. |
| The time of a minute's sample | The start of its first round, which is the `time` of its row in `/v1/results`. | The start of the minute, which can be before the origin. |
| The lookback | 5 minutes, two rounds, and the longest lateness that a lease reports or the grace. | Prometheus's 5 minutes equal a gateway's usual lateness, so a healthy site with held values would never be seen. |

A range of Prometheus 2 includes both ends. A day by 5 minutes therefore needs one single round at each step, beside the minutes, and so decodes nearly every
chunk of rounds. The rule leaves no way around that. `offset 1ms` avoids it, and the shipped dashboard uses that.

## What each change gains

`bench/store/single_queries.py`, on 50,000 series and 13 months, with the caches refused. The figures are processor ms, the least of three runs. The machine
had a load of over 100 from other work, and the replica had four cores to itself. Each row is a request that only this change touches.

| change | request | before | after |
| --- | --- | --- | --- |
| The store adds up the groups of `sum by` | the mean of all, a week by the hour | 776 | 169 |
| | each site's mean, a week by the hour | 846 | 441 |
| The same, and a sum and its count share one table | a site's mean, 13 months by the day | 0.94 | 0.54 |
| A mean without the variances, and times once for each row | all rooms' 10 minutes, round by round | 1,281 | 670 |
| Lists look at one whole day first | all series of a metric | 321 | 84 |
| | the buildings | 34 | 12 |
| An answer's text counts before it is written | a refusal for memory | 1,306 | 273 |

Adding up in the store gained nothing for a ranking at one instant (330 and 318 ms), which I had expected it to help most. Over 70% of that query is reading
and decoding a page of each series in each level, and a third is the kernel's copy of those pages. The store's cache of sums takes it to about 60 ms.

Two changes turn refusals into answers, and were not timed: a series with one sensor takes `avg_over_time` from the stored sums, and a graph reads a long series in parts.

## Beside the targets

These are from the same busy machine, so the ratios say more than the rates. `dashboards.py peer --seconds 3` ran each server in turn on four cores, six times for each row.

| `--api` | caches | Grove, queries/s | VictoriaMetrics | ratio in each pair |
| --- | --- | --- | --- | --- |
| `promql` | on | 39,000 to 59,000 | 12,000 to 19,000 | 2.2 to 3.8 |
| `promql` | off | 3,100 to 5,200 | 540 to 1,200 | 3.0 to 8.6 |
| `plain-promql` | on | 43,000 to 128,000 | 14,000 to 42,000 | 2.8 to 4.3 |
| `plain-promql` | off | 2,100 to 5,900 | 990 to 2,200 | 1.9 to 3.4 |

That load asks the same finished times again and again, so with caches on it measures the cache of answers. A dashboard that ends at the present never hits that cache.

`dashboards.py portfolio` does end at the present. It ran four times for 20 or 25 s, three of them with `promql` and one with `plain-promql`. Every query was answered.

| kind | median, ms | p99 |
| --- | --- | --- |
| a site's minute, day or 13 months | 2 to 5 | 18 to 164 |
| a table of a city's hour | 5 to 8 | 80 to 222 |
| a ranking of all sites' month | 10 to 62 | 297, 545, 664 and 873 |

**The ranking misses the target of 500 ms in three runs of four.** A run has only about 50 rankings, so its p99 is the slowest one. That is probably one that finds the store's cache empty, which alone takes
300 ms. Through `/v1/results` the same run had 437 ms.

## What the comparison with Prometheus found

The first 1,500 generated queries all agreed. Of the next 45,000, 29 differed, and each was a fault of Prometheus 2.42:

| Prometheus | Grove |
| --- | --- |
| It evaluates a subquery's constant parts even if the subquery has no step, and its steps up to `end` and not to the last step. That shows only as errors. | Does the same. |
| At the top of a query, such a subquery gives a sample from after its range. | Refuses. |
| `count_values by` three, five, six or seven labels sorts its own label into a shared list, and loses the last label from the second step on. | Refuses. |
| Two nested subqueries without a step make it panic. | Answers. |
| `absent_over_time` in a subquery without a step lists a series that has no points. | Lists none. |

After the fixes, 60,000 other queries on three other sets of readings all agreed, apart from the last three rows. Three more faults with `@` were known from its source, and are refused. Which of several equal series `topk` keeps depends on the heap, and counts are often equal, so Grove has
the textbook's heap and not the standard library's.

The generator must know which values are certain to the last bit. Prometheus adds up the series of a range query in a random order, so a `floor` or a `>` on such a sum
would make the test fail by chance.

## Wrong guesses

- That a series is complete up to a round that can be read. Retention does not wait for a site that is away, so that round can lie inside a minute that is kept only whole.
  Such a query got 410, until the end was moved back to the minute's start. I found that by reading, and not by a test.
- That a tenant may be refused for any series in which it only ever shared sensors with others. That refused queries about its other floors too.

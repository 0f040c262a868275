# Shorter turns cost the rate, so they were taken back

**The problem.** The leader's longest turn missed its target of 50 ms. So b2d6944d [kept long jobs out of each other's turns](half-an-hour-at-full-size.md), and made entries smaller by weighing their series.
It was judged only on the calm and troubled loads. The last benchmark then gave the full portfolio 86, 126 and 126% of its bound, where an earlier build had made over 200%.

Each row is one run of `grove bench portfolio.json --values room --rate max` on one machine of 32 cores. No result was wrong.

| code | warm-up and measured time | share of the bound | median wait |
| --- | --- | --- | --- |
| with the budget and the weights; three compilers ran during its start | 12 and 12 s | 163% | 3.5 s |
| both switched off; two compilers ran during its start | 12 and 12 s | 250% | 2.4 s |
| both removed | 15 and 20 s | 249% | 2.4 s |

We did not separate the two. The likely cause is that reading the links at full speed uses up a turn's first 5 ms, so applying got only one turn in two or three.

**The choice.** The budget did not meet its own target: the longest turns were still 117 to 133 ms in the troubled load, and up to 52 ms in the calm one. Without it they had been 108 and 140 ms in the troubled load.
So the rate wins. The code stays in the history, and the weights of seals and of gateways' reports stay in use.

**The wrong guess.** Letting frames gather in relays was a suspect too. It is in all three rows, so it is not the cause.

**The lesson.** Time every change of the leader's loop at full speed too, before it lands.

# One repair for everything: the epoch

Since 0.3.0 this is only the backstop: see [local-repair.md](local-repair.md).

**Problem.** The starting design has backup parents, plan versions with hop limits, repair attempts and fence stamps, each
with its own races. The target is 150 ms to `saved` after the busiest relay is killed.

**Options.** Local backup parents with attempts for the missing sensors, or a global reset: flood a survey, patch the plan,
and let every source resend from its committed frontier. We guessed that five crossings of the campus might be too slow, and
built the reset first to find out. A survey of 500 relays took 5 to 23 ms on real links and 200 to 270 ms on links a
hundred times thinner, and the waits met their targets ([performance](release-figures.md#the-figures-of-020)). So backup parents were
never built, and have no figures. Plans never mix, so frames need no hop limit.

**The price.** A failure anywhere discards up to a window everywhere. On a thin chain of 500 relays a survey takes 30 to 50 s
([campus-shapes.md](campus-shapes.md)).

**Bugs that the simulator found in it.** Requests dropped by a relay that had not yet echoed (39 of the first 46 seeds).
A paused leader that never learnt that its neighbours had given up on it (5 in 1,000). Two sources that were expired in turn,
each discarding the other's data with the epoch that its return caused (seeds 5799, 23772 and 96032).
With the last of them fixed (e81e07a), seeds 1 to 100,040 held every promise, over 1.1 billion saved readings.

## Slow links

The audit halves every link of a 24-relay campus with links from 72 kbit/s, and demands 80% of the bound that remains.

| design | share of the remaining bound | why |
| --- | --- | --- |
| an epoch for each slow link, paced at its measure | 36 to 61% | Plans leaned on links not yet known to be slow, and each epoch cost 3 to 5 s. |
| also try every link with a burst of padding | 64% | Each later trial froze its link for 4 s, longer than a window. |
| padding that yields to data | 76 to 78% | Measures were 15 to 20% low, and the pace enforced them. |
| ... and at most one such epoch in 20 windows | 45 to 73% | A wrong guess: it kept a plan made on half the facts. |
| news without an epoch; replan when it settles and gains 20% | 47 to 71% | No epochs, but low measures still set the pace. |
| ... and pace at twice the measure; rare trials | 101 to 109% | Five runs of five. |

The clue was one run in which nothing was noticed at all, and 98% got through: the hop window alone copes with a slow link.
Measuring should change the plan, and never throttle the link.

## Overload

At twice the bound, sources that each refused whenever their buffer was full got 33% through: they refused different
rounds, and a round costs the links nearly as much with some sources as with all. Refusing until the buffer is empty and
credit has reached the present gave 57%. A mark before each gap gave 93 to 103% on 50 relays. With equal buffers in bytes,
large segments still filled first (52%, and buildings from 376 to 1,173 rounds/s). Counting a round alike for all gave 105%,
with the slowest building at 99% of the fastest.

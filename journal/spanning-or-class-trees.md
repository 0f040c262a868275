# One spanning tree for a round, or trees for each class of series

**Problem.** The flow model lets every series take its own route. Sending all series of a round up one spanning tree
is far simpler: a segment's round stays one partial, with one sensor set and one acknowledgment. How much rate does
that give up?

**Method.** Both planners were built, and `build/bench/plan_class_trees FILE... RELAYS:SEED...` runs them side by
side. Class trees come from column generation with a Steiner-tree heuristic (`src/planner/class_trees.cpp`). These first figures
are rates in the flow model, and [real runs](#on-real-processes) follow. A *stream* is one tree's traffic on
one link direction, which a relay would hold, frame and acknowledge apart. The table gives the most on any link.

| campus | spanning: of the bound | trees | by class: of the bound | trees | streams |
| --- | --- | --- | --- | --- | --- |
| kestrel | 100% | 1 | 100% | 1 | 1 |
| kestrel-floors | 99.8% | 2 | 100% | 423 | 194 |
| kestrel-thin | 100% | 3 | 99.5% | 22 | 22 |
| kestrel-thin-buildings | 99.7% | 2 | 100% | 63 | 29 |
| kestrel-thin-tenants | 100% | 6 | 100% | 41 | 35 |
| ring by tenant, 500:1 | 100% | 4 | 100% | 34 | 33 |
| chain by floor, 500:1 | 100% | 3 | 100% | 504 | 504 |
| grid by building, 500:1 | 100% | 7 | 100% | 70 | 70 |
| campus by tenant, 500:1 | **90.2%** | 11 | 100% | 55 | 37 |
| mesh by tenant, 500:1 | 96.2% | 22 | 100% | 86 | 27 |
| mesh by building, 500:12 | **91.1%** | 31 | 100% | 161 | 33 |

Of 60 generated campuses (seeds 1, 12 and 21), class trees reached 99.5% on all. Spanning trees reached 99% on 56, and
fell under 95% on the two in bold. Seed 2 gave another campus by tenant at 92.2%.

**Is the gap real, or the search's fault?** Both occur. On 3,000 random campuses of up to 6 relays, an LP over *all*
spanning trees was under 95% of the bound 24 times, and at worst 89.7%, so real gaps exist. The campus by tenant
looks like one: it stayed at 90% with ten times the effort and with 300 rounds of column generation, though that is no
proof. The mesh uses nearly all of the 32 trees allowed, and its result moved between 83% and 93% with small changes to
the search.

## On real processes

For a single class, spanning trees are class trees. So `bench/plan/split_by_class.cpp` makes a campus for each class: its sensors,
the links of its trees, and the share of each link's rate that the class plan gives it. Each runs as a deployment of its own, all at
once, with kernel links, three replicas, fsync, TLS and every result checked. The slowest class sets the rate.
`bench/study/study.py CAMPUSES class_trees --real FILE` does this. Each row is one run of 15 s, after 8 s of warm-up.

The campuses were picked for their gap. The two small ones come from 864 generated ones, the first having the widest gap.
The large one is the campus by tenant above, with links five times as fast.

| campus, classes | design | planned | trees | rounds/s | of the bound | fullest link | final p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| mesh of 60 relays, 4 | spanning | 87.5% | 4 | 2,845 | 114% | 97% | 1.0 s |
| | by class | 100% | 8 | 3,332 | **133%** | 99% | 1.1 s |
| campus of 60 relays, 8 | spanning | 92.3% | 6 | 3,035 | 113% | 97% | 1.0 s |
| | by class | 100% | 21 | 3,072 | 115% | 101% | 12.8 s |
| campus of 500 relays, 24 | spanning | 90.5% | 16 | 1,512 | **121%** | 96% | 1.0 s |
| | by class | 100% | 58 | 588 | 47% | 114% | 40.9 s |

- With four classes the model's gain is real: 17% more, where it promised 14%.
- With 8 it is gone, and with 24 one class falls far behind. That class had a slice of 1.2 kbit/s, on which a packet takes 10 s.
  The other 23 ran at 1,356 to 2,383 rounds/s, with a median 5% above the spanning trees.
- This stand-in is unfair both ways. Each class pays for its own connections and signs of life, and cannot borrow what another
  leaves unused. But a link has one rate for both directions, so classes that cross it in opposite directions get more than it has.
  "Fullest link" adds up the kernel's counts of all classes, and above 100% the run would not fit the real campus.
- Spanning trees pass the 90% target on all three, since Grove's records are smaller than the model's.

## Choice

Spanning trees. In the model they lose at most 0.3% on the benchmark campuses, and up to 12.5% on a few with scattered
series. On real processes class trees won that back only with four classes. They put tens to hundreds of streams on the busiest
link, each with its own headers, on links where headers are already the main loss. They also split a source's round into parts
that are saved at different times.

The loser still has a job: it proves the bound quickly where spanning trees fall short of it (see
[flow-bound.md](flow-bound.md)).

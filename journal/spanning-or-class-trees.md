# One spanning tree for a round, or trees for each class of series

**Problem.** The flow model lets every series take its own route. Sending all series of a round up one spanning tree
is far simpler: a segment's round stays one partial, with one sensor set and one acknowledgment. How much rate does
that give up?

**Method.** Both planners were built, and `build/bench/plan_class_trees FILE... RELAYS:SEED...` runs them side by
side. Class trees come from column generation with a Steiner-tree heuristic (`src/plan/class_trees.cpp`). The figures
are rates in the flow model; relays that forward along class trees were not built. A *stream* is one tree's traffic on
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

**Choice.** Spanning trees. They lose at most 0.3% on the benchmark campuses, and up to 10% on a few with scattered
series. Class trees would put tens to hundreds of streams on the busiest link, each with its own headers, on links where
headers are already the main loss. They would also split a source's round into parts that are saved at different times.

The loser still has a job: it proves the bound quickly where spanning trees fall short of it (see
[flow-bound.md](flow-bound.md)).

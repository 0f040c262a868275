# Packing trees

**Problem.** The best single tree found carries 33% of the bound on `kestrel-thin` and 32% on
`kestrel-thin-tenants`. The planner must find a mix of trees in under 2 s at 500 relays, and mend it in
milliseconds. Every extra tree and hop costs memory and waiting at run time.

**Method.** `build/bench/plan_quality FILE... RELAYS:SEED...` makes one thin campus of each of 5 layouts and 4
groupings for a seed. Settings were tried on seeds 1 to 23 (one ring trial went up to 34), and the results below are from seeds 31 to 35. Times come
from a 32-core machine that other builds kept at a load of 30 to 60; they were about half that when it was idle.

## What was tried

The trials used different sets of 60 to 140 campuses, so compare only within a row. Percentages are of the bound.

| trial | result | kept |
| --- | --- | --- |
| Re-parent one relay, or also reverse the arcs down to a new exit | mean 92.1%, 17 campuses under 95%; with reversals 98.4%, 5 under | reversals |
| Sweeps at each steepness of the congestion price | 10: 98.2%; 2: 98.7%. In a later trial 2: 98.4%; 1: 99.4% | 1 |
| Shares straight from the LP, never from it, or mostly | 97.9%, 98.2%; on the worst mesh 58% and 72%, against about 80% for blends | 80% from the LP |
| A new tree as a copy, a Prim tree on prices, or each in turn | 96.6%, 96.4%, 96.6%. But on one 5,000-relay ring copies alone stalled at about half of what both in turn reached | copy, and Prim after a miss |
| One tree at a time, or more when far from the bound | 98.6%, 99.2% | more |
| Then column generation with the LP's prices, 30 rounds | a 100-relay ring 89.3% to 95.9%; a mesh 94.3% to 97.0%; four small campuses to over 99% | 40 rounds |
| The same for 300 rounds | no further gain, up to 4.5 s | no |
| Search only subtrees that load a congested link | 99.3% fell to 99.1%, and no time was saved | no |
| Give up after 4 misses, or 8 | one ring of 43 stopped at 83.6%; with 8 all passed 99% | 8 |

Wrong guesses:

- That `kestrel-thin` needs minimum-cost arborescences. Moves with reversals reached its bound with 3 trees in 3 ms.
- That a careful search at each step pays. Effort was what limited the hard campuses, and one rough sweep with one more
  tree beat ten sweeps.
- That tidying with the rate held fixed would make trees shallow. With links full, no single move is allowed. Letting
  waits win for a moment and then winning the rate back took `kestrel-thin` from 18 hops and 6.6 times the quickest
  tree's longest wait to 10 hops and 2.5 times, and `kestrel-floors` from 18 hops to 8.

## Results

| campus | of the bound | trees | hops | plan | repair, busiest relay gone | repair, a tenth gone |
| --- | --- | --- | --- | --- | --- | --- |
| kestrel | 100% | 1 | 4 | 0.9 ms | 100%, 0.5 ms | 100%, 0.5 ms |
| kestrel-floors | 99.8% | 2 | 8 | 19 ms | 100%, 2.2 ms | 99.8%, 6.4 ms |
| kestrel-thin | 100% | 3 | 10 | 14 ms | 100%, 0.9 ms | 100%, 1.0 ms |
| kestrel-thin-buildings | 99.7% | 2 | 8 | 20 ms | 99.9%, 4.2 ms | 99.8%, 5.4 ms |
| kestrel-thin-tenants | 100% | 6 | 10 | 86 ms | 100%, 9.6 ms | 100%, 5.1 ms |
| kestrel-x10 | 100% | 1 | 4 | 16 ms | 100%, 8.9 ms | 100%, 9.1 ms |
| kestrel-x10-thin | 100% | 3 | 13 | 195 ms | 100%, 12 ms | 100%, 12 ms |

A repair's percentage is of a full plan for the same failure.

- 100 fresh campuses of 500 relays: mean 99.8% with 4.3 trees, in 106 ms. Three were under 99%, the worst at 96.0%, all
  meshes grouped by building. The slowest plan took 1.2 s. Repairs kept 97% on average, but 29% at worst, in at most 17 ms.
- 3,000 random campuses of up to 6 relays: always at least 99.5% of the best mix of all spanning trees.
- 200 campuses of 12 relays: median 0.5 ms, mean 0.9 ms, worst 16 ms.
- 5,000 relays, all of `grove plan`: 19 of 20 shapes reached 99.6% in at most 3.1 s. The mesh grouped by building
  reached 88.8% in 9.2 s.
- 20,000 relays: 17 of 20 shapes reached 98%. Effort ran out on the chain and the ring grouped by tenant (67% and 57% of
  an upper limit) and on the mesh grouped by building (29%).

Deep trees are slow to search, because a move is priced along both paths up to where they meet.

# One tree or several

**Problem.** One tree is simpler: no schedule, and the leader never holds a partial that came early. But it uses one link
out of each subtree, however many there are.

**Method.** `bench/study/study.py CAMPUSES trees`. With `--real FILE` it runs real processes with kernel links, three replicas,
fsync and TLS, and checks every result; without, the simulator. The study's page, `bench/study/README.md` of commit d34dec0, describes both. The real runs
had 16 cores, two or three at a time, and are in [figures/designs.jsonl](figures/designs.jsonl). Each figure is from one run, of 15 s
after 8 s of warm-up if it is real. `--one-tree` runs the best single tree that the planner finds, at full speed.

Trees: trees / % of bound / final p99, ms (real processes):

| campus | `--one-tree` | Grove |
| --- | --- | --- |
| kestrel-thin | 1 / 44.0 / 1,049 | 3 / 130 / 1,835 |
| kestrel-thin-buildings | 1 / 101 / 2,163 | 2 / 114 / 2,195 |
| kestrel-thin-tenants | 1 / 42.0 / 1,458 | 6 / 131 / 1,950 |

The simulator was right about the rates, within 5 points. It also ran campuses that need more cores, or more time.

Trees: trees / % of bound / final p99, ms (simulated):

| campus | `--one-tree` | Grove |
| --- | --- | --- |
| kestrel-floors | 1 / 115 / 595 | 2 / 126 / 597 |
| kestrel-thin | 1 / 42.2 / 1,192 | 3 / 131 / 2,136 |
| kestrel-thin-buildings | 1 / 106 / 1,602 | 2 / 117 / 2,678 |
| kestrel-thin-tenants | 1 / 41.9 / 1,711 | 6 / 133 / 2,346 |
| campus-floor-500-200 | 1 / 113 / 679 | 2 / 119 / 865 |
| ring-tenant-400-500 | 1 / 32.9 / 1,041 | 4 / 118 / 1,785 |
| mesh-none-300-200 | 1 / 65.9 / 4,290 | 2 / 128 / 6,866 |

**Choice.** Several trees, where the planner finds that they add rate. On real processes they give 3.0 and 3.1 times the rate where
thin links side by side set the bound, and 13% more where the collector's links do. The simulator gave 1.9 to 3.6 times, and 5 to 11%.
`kestrel` is planned with one tree.

**Price.** The p99 at full speed is up to 1.8 times as long on thin links. That wait is the window, which is sized for the
slowest path of any tree. The plan is made for the highest rate, whatever the load, and at 40 rounds/s on
`kestrel-thin-tenants` the simulator found one tree quicker, 113 ms against 162. The [real runs](three-failures.md#the-funnel) did not
show that, but they were short of processor time.

[spanning-or-class-trees.md](spanning-or-class-trees.md) compares the kinds of tree.

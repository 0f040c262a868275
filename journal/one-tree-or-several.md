# One tree or several

**Problem.** One tree is simpler: no schedule, and the leader never holds a partial that came early. But it uses one link
out of each subtree, however many there are.

**Method.** `bench/study/study.py CAMPUSES trees`. Every figure is simulated, from one run; [the study's page](../bench/study/README.md)
says what that leaves out. `--one-tree` runs the best single tree that the planner finds, at full speed.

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

**Choice.** Several trees, where the planner finds that they add rate. They give 1.9 to 3.6 times the rate where thin links
side by side set the bound, and 5 to 11% more on the other three. `kestrel` is planned with one tree.

**Price.** The p99 at full speed is up to 1.8 times as long on thin links. That wait is the window, which is sized for the
slowest path of any tree. At 40 rounds/s on `kestrel-thin-tenants` one tree is also quicker, 113 ms against 162: the plan
is made for the highest rate, whatever the load.

[spanning-or-class-trees.md](spanning-or-class-trees.md) compares the kinds of tree.

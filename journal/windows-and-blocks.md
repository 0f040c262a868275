# Window and block sizes

**Problem.** At full speed the window is the wait and the relays' memory, yet it must outlast a round's trip to the log and a
late sensor. A block is the run of rounds that goes to one tree. No partial spans two, so small blocks cost headers, and
large ones leave trees idle.

**Method.** `bench/study/study.py CAMPUSES tempo`. With `--real FILE` it runs real processes with kernel links, three replicas,
fsync and TLS, and checks every result; without, the simulator. The study's page, `bench/study/README.md` of commit d34dec0, describes both. The real runs
had 16 cores, two or three at a time, and are in [figures/designs.jsonl](figures/designs.jsonl). Each figure is from one run, of 15 s
after 8 s of warm-up if it is real.

## Windows

Windows: % of bound / final p99, ms / largest relay, MB (real processes):

| campus | `--window-scale 0.25` | `--window-scale 0.5` | Grove | `--window-scale 2` |
| --- | --- | --- | --- | --- |
| kestrel-thin-tenants | 123 / 565 / 9.5 | 129 / 950 / 9.7 | 131 / 1,950 / 9.7 | 135 / 3,604 / 10.1 |
| kestrel-thin --untidy | 97.7 / 680 / 10.3 | 116 / 1,130 / 11.0 | 120 / 1,884 / 10.4 | 112 / 4,260 / 11.7 |

The last run had 8 repairs with no fault, so its rate may be low. As in the simulator, half the window halves the wait for 2 to 4
points of rate. A quarter did better than simulated on untidy load, with 98% against 75%, but the simulated runs are older than the
change that names dead sensors only once on a link. On these campuses the window hardly shows in a process's size.

Windows: % of bound / final p99, ms / largest relay, kB (simulated):

| campus | `--window-scale 0.25` | `--window-scale 0.5` | Grove | `--window-scale 2` |
| --- | --- | --- | --- | --- |
| kestrel-floors | 126 / 152 / 2,355 | 125 / 302 / 6,637 | 126 / 597 / 15,474 | 126 / 1,182 / 32,699 |
| kestrel-thin | 93.1 / 880 / 271 | 129 / 1,231 / 297 | 131 / 2,136 / 307 | 135 / 4,064 / 393 |
| kestrel-thin-tenants | 117 / 853 / 290 | 131 / 1,181 / 344 | 133 / 2,346 / 596 | 134 / 4,558 / 1,266 |
| campus-floor-500-200 | 119 / 224 / 268 | 119 / 444 / 594 | 119 / 865 / 1,145 | 119 / 1,704 / 2,265 |
| ring-tenant-400-500 | 104 / 532 / 336 | 116 / 906 / 472 | 118 / 1,785 / 713 | 120 / 3,438 / 1,349 |
| kestrel-thin --untidy | 74.6 / 1,558 / 387 | 111 / 1,344 / 453 | 115 / 2,393 / 944 | 119 / 4,655 / 1,835 |
| campus-floor-500-200 --untidy | 45.6 / 694 / 811 | 103 / 496 / 368 | 110 / 938 / 912 | 110 / 1,852 / 2,126 |

Waits grow in step with the window, and so does memory where there are many series. Half the window costs at most 2 points
on tidy load and 4 to 7 on untidy load. A quarter no longer covers a sensor that is 400 ms late, and one campus falls to
46%. Twice the window gains at most 4 points.

So half would be the better trade in these runs, real and simulated. The larger window stays as a margin for what they leave out:
fast campuses whose processors are full, and disks that are slow. [campus-shapes.md](campus-shapes.md) has the allowance for each hop.

## Blocks

Blocks: % of bound (real processes):

| campus | `--block-rounds 1` | Grove | `--block-rounds 256` |
| --- | --- | --- | --- |
| kestrel-thin | 59.7 | 130 | 138 |
| kestrel-thin-tenants | 113 | 131 | 102 |

The simulator was within 4 points, except for one round a block on `kestrel-thin`. That real run had 13 repairs with no fault.

Blocks: block / % of bound (simulated):

| campus | `--block-rounds 1` | `--block-rounds 8` | Grove | `--block-rounds 256` |
| --- | --- | --- | --- | --- |
| kestrel-floors | 1 / 124 | 8 / 125 | 32 / 126 | 256 / 125 |
| kestrel-thin | 1 / 88.3 | 8 / 125 | 64 / 131 | 256 / 137 |
| kestrel-thin-tenants | 1 / 115 | 8 / 133 | 8 / 133 | 256 / 106 |
| campus-floor-500-200 | 1 / 119 | 8 / 119 | 2 / 119 | 256 / 73.4 |
| ring-tenant-400-500 | 1 / 115 | 8 / 118 | 8 / 118 | 256 / 75.2 |

No fixed size is best everywhere. In the simulator one round a block loses a third of the rate on `kestrel-thin`, whose records are smaller
than a partial's header. 256 rounds gain 6 points there, but lose 27 to 46 on three campuses whose windows hold only a few such
blocks, so that the trees take turns. Grove uses about a 64th of the window, and is within 6 points of the best in each row.
A fixed 8 does as well on four of the five.

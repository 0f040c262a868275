# Window and block sizes

**Problem.** At full speed the window is the wait and the relays' memory, yet it must outlast a round's trip to the log and a
late sensor. A block is the run of rounds that goes to one tree. No partial spans two, so small blocks cost headers, and
large ones leave trees idle.

**Method.** `bench/study/study.py CAMPUSES tempo`. Every figure is simulated, from one run; [the study's page](../bench/study/README.md)
says what that leaves out.

## Windows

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

So half would be the better trade in the simulator. The larger window stays as a margin for what the simulator leaves out:
processors that are busy, and disks that are slow. [campus-shapes.md](campus-shapes.md) has the allowance for each hop.

## Blocks

Blocks: block / % of bound (simulated):

| campus | `--block-rounds 1` | `--block-rounds 8` | Grove | `--block-rounds 256` |
| --- | --- | --- | --- | --- |
| kestrel-floors | 1 / 124 | 8 / 125 | 32 / 126 | 256 / 125 |
| kestrel-thin | 1 / 88.3 | 8 / 125 | 64 / 131 | 256 / 137 |
| kestrel-thin-tenants | 1 / 115 | 8 / 133 | 8 / 133 | 256 / 106 |
| campus-floor-500-200 | 1 / 119 | 8 / 119 | 2 / 119 | 256 / 73.4 |
| ring-tenant-400-500 | 1 / 115 | 8 / 118 | 8 / 118 | 256 / 75.2 |

No fixed size is best everywhere. One round a block loses a third of the rate on `kestrel-thin`, whose records are smaller
than a partial's header. 256 rounds gain 6 points there, but lose 27 to 46 on three campuses whose windows hold only a few such
blocks, so that the trees take turns. Grove uses about a 64th of the window, and is within 6 points of the best in each row.
A fixed 8 does as well on four of the five.

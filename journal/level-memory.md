# Why memory was not level

**Problem.** The checker wants the last quarter of a run within 20% of the first, plus 0.5 MB for the mean relay or 32 MB for
the largest replica. That failed in most untidy runs at full speed, and in some tidy ones. It did not say for which process.

**Method.** `grove bench` now reports both by the second. Relays were flat in every run. The replica that served the checker
grew, for two reasons. The test was right, and is unchanged. Figures are means of each sixth of a run, from one run each, in
[figures/runs.jsonl](figures/runs.jsonl).

## A cache that filled for minutes

A replica kept the 24 chapters of the log that were decoded last. A client that follows the results reads each chapter once, so
the cache filled with ones that nobody wanted. At 2 MB a chapter that takes minutes on a thin campus, and a decoded skip takes 12
bytes, so untidy chapters are several times as large. Now a chapter that nobody has read for 2 to 3 s is dropped.

| kestrel-thin-buildings, untidy, 120 s | largest replica, MB | level |
| --- | --- | --- |
| before | 100, 128, 153, 173, 190, 208 | no |
| idle chapters dropped | 90, 102, 111, 113, 113, 115 | yes |

## A heap for each thread

We took that for the whole cause, but `grid-floor-100-5000` still grew. `mallinfo2` showed 92 to 104 MB in use throughout, while free
memory rose from 24 to 192 MB. HTTP requests take turns on a pool of threads, glibc gives threads heaps of their own, and each
heap kept its own peak.

| `grid-floor-100-5000`, 60 s | largest replica, MB | level |
| --- | --- | --- |
| glibc's default | 153, 182, 231, 260, 285, 295 | no |
| 4 heaps | 154, 165, 160, 172, 183, 187 | yes |
| 1 heap, chosen | 148, 160, 162, 164, 167, 165 | yes |

The last two ran side by side, at 115.5 and 116.5% of the bound, so sharing one heap cost no rate there.

## Long runs

With both changes:

| run | mean relay, MB | largest replica, MB |
| --- | --- | --- |
| kestrel-thin-buildings, untidy, 270 s | 9.1 throughout | 54, 69, 70, 70, 71, 71 |
| kestrel-floors, 180 s | 10.6 throughout | 138, 144, 150, 154, 155, 157 |

A replica still gains 20 to 30 MB in its first minutes, ever more slowly. On a slow campus 16 MB of that is the recent entries that
the log keeps in memory. No run was longer than these.

Later, one heap made the threads that decode the log fight, and TCMalloc replaced it: see [scattered-rounds.md](scattered-rounds.md).

## Tails on the heap

In the troubled load at a tenth, a replica grew from 266 to 600 MB in 20 minutes. What it used rose only from 202 to 231 MiB, and what
TCMalloc kept free from 12 to 297 MiB.

The guess was that `Tail::make_room` reallocates. It need not: each tail takes 144 MiB once, and here fills about half of that in its five minutes.
The next starts before the last is freed. TCMalloc keeps the touched pages, and cuts its next pieces elsewhere, until all are touched.
A tail now maps its own pages, and unmaps them when its last reader has gone. A higher release rate for TCMalloc was not tried, since it would slow every query's buffers too.

`grove bench --portfolio troubled --seconds 2100 --seed 5`, one run of each, side by side at a load of about 100. Resident MB, as means of five minutes:

| | the leader, until it is killed | a follower | peak | replicas' cores |
| --- | --- | --- | --- | --- |
| on the heap | 355, 539, 584, 587, 605, 606 | 280, 471, 502, 540, 555, 557, 557 | 608 | 0.444 |
| mapped | 256, 301, 302, 313, 319, 333 | 192, 230, 230, 228, 236, 250, 252 | 393 | 0.453 |

Each checked 223 million readings, with none wrong and a p99 of 1.26 s. Memory now rises and falls with the tail, by up to 128 MiB.
The leader's heap still gains 19 MB after its first five minutes, for a reason that was not looked for. Each tail takes its page faults anew, and their cost at full speed was not measured.

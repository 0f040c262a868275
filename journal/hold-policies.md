# How long to hold a round

**Problem.** A relay that forwards early sends a round in many partials, and one that waits makes on-time readings as late
as the latest sensor below it. The right wait is milliseconds on a quiet campus, and seconds on a full, thin one.

**Method.** `bench/study/study.py CAMPUSES holds`. Every figure is simulated, from one run; [the study's page](../bench/study/README.md)
says what that leaves out.

| option | policy |
| --- | --- |
| `--hold none` | Forward at once. Rounds still merge while a link is busy. |
| `--hold all` | Wait for every input. |
| `--hold fixed` | Each round leaves at its deadline, which grows with height as Grove's does. |
| `--load-hold-scale 0` | Grove's policy, without the part that grows with the backlog. |
| none | Grove: a short deadline that grows with the backlog, and an overdue input is excused until it catches up. |

Holds, --rate 40 (simulated):

| campus | options | rounds/s | B/round, all links | B/round, into collector | largest relay, kB | saved p99, ms | final p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| kestrel-floors | `--rate 40 --hold none` | 40.0 | 250,934 | 34,900 | 666 | 9.8 | 9 |
| kestrel-floors | `--rate 40 --hold all` | 40.0 | 121,218 | 5,756 | 576 | 10.3 | 9 |
| kestrel-floors | `--rate 40 --hold fixed --deadline-ms 8` | 40.0 | 121,218 | 5,756 | 576 | 10.3 | 9 |
| kestrel-floors | `--rate 40 --hold fixed --deadline-ms 500` | 40.0 | 121,218 | 5,756 | 576 | 10.3 | 9 |
| kestrel-floors | `--rate 40 --load-hold-scale 0` | 40.0 | 121,218 | 5,756 | 576 | 10.3 | 9 |
| kestrel-floors | `--rate 40` | 40.0 | 121,218 | 5,756 | 576 | 10.3 | 9 |
| kestrel-thin | `--rate 40 --hold none` | 40.6 | 231,537 | 5,624 | 198 | 296 | 320 |
| kestrel-thin | `--rate 40 --hold all` | 40.2 | 79,051 | 165 | 56.0 | 173 | 102 |
| kestrel-thin | `--rate 40 --hold fixed --deadline-ms 8` | 40.2 | 79,051 | 165 | 56.0 | 173 | 102 |
| kestrel-thin | `--rate 40 --hold fixed --deadline-ms 500` | 40.2 | 79,051 | 165 | 56.0 | 173 | 102 |
| kestrel-thin | `--rate 40 --load-hold-scale 0` | 40.2 | 79,051 | 165 | 56.0 | 173 | 102 |
| kestrel-thin | `--rate 40` | 40.2 | 79,051 | 165 | 56.0 | 173 | 102 |

Holds, --rate 40 --untidy (simulated):

| campus | options | rounds/s | B/round, all links | B/round, into collector | largest relay, kB | saved p99, ms | final p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| kestrel-floors | `--rate 40 --untidy --hold none` | 40.0 | 342,250 | 49,995 | 888 | 10.1 | 395 |
| kestrel-floors | `--rate 40 --untidy --hold all` | 40.0 | 123,330 | 6,198 | 954 | 397 | 395 |
| kestrel-floors | `--rate 40 --untidy --hold fixed --deadline-ms 8` | 40.0 | 170,770 | 10,167 | 1,028 | 39.5 | 403 |
| kestrel-floors | `--rate 40 --untidy --hold fixed --deadline-ms 500` | 40.0 | 123,330 | 6,198 | 954 | 397 | 395 |
| kestrel-floors | `--rate 40 --untidy --load-hold-scale 0` | 40.0 | 169,963 | 8,853 | 954 | 22.7 | 403 |
| kestrel-floors | `--rate 40 --untidy` | 40.0 | 170,200 | 8,891 | 881 | 30.8 | 404 |
| kestrel-thin | `--rate 40 --untidy --hold none` | 39.5 | 288,929 | 5,819 | 262 | 340 | 687 |
| kestrel-thin | `--rate 40 --untidy --hold all` | 40.1 | 84,051 | 573 | 99.9 | 533 | 466 |
| kestrel-thin | `--rate 40 --untidy --hold fixed --deadline-ms 8` | 40.2 | 101,877 | 1,861 | 202 | 535 | 503 |
| kestrel-thin | `--rate 40 --untidy --hold fixed --deadline-ms 500` | 40.1 | 84,051 | 573 | 99.9 | 533 | 466 |
| kestrel-thin | `--rate 40 --untidy --load-hold-scale 0` | 40.3 | 105,337 | 2,512 | 201 | 427 | 510 |
| kestrel-thin | `--rate 40 --untidy` | 40.5 | 103,940 | 2,479 | 201 | 429 | 504 |

Holds, tidy, at full speed (simulated):

| campus | options | rounds/s | B/round, all links | B/round, into collector | largest relay, kB | saved p99, ms | final p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| kestrel-floors | `--hold none` | 4,886 | 27,588 | 5,619 | 20,398 | 690 | 630 |
| kestrel-floors | `--hold all` | 4,922 | 25,050 | 5,578 | 15,474 | 602 | 597 |
| kestrel-floors | `--hold fixed --deadline-ms 8` | 4,893 | 26,317 | 5,611 | 19,479 | 643 | 613 |
| kestrel-floors | `--hold fixed --deadline-ms 500` | 4,919 | 25,076 | 5,581 | 15,489 | 603 | 597 |
| kestrel-floors | `--load-hold-scale 0` | 4,603 | 25,731 | 5,774 | 18,692 | 718 | 724 |
| kestrel-floors |  | 4,922 | 25,050 | 5,578 | 15,474 | 602 | 597 |
| kestrel-thin | `--hold none` | 597 | 20,963 | 414 | 1,925 | 8,061 | 8,384 |
| kestrel-thin | `--hold all` | 2,143 | 8,128 | 41.2 | 307 | 2,169 | 2,136 |
| kestrel-thin | `--hold fixed --deadline-ms 8` | 1,251 | 10,577 | 198 | 359 | 4,051 | 4,048 |
| kestrel-thin | `--hold fixed --deadline-ms 500` | 2,128 | 8,556 | 116 | 312 | 2,810 | 2,516 |
| kestrel-thin | `--load-hold-scale 0` | 776 | 11,681 | 241 | 368 | 6,259 | 6,531 |
| kestrel-thin |  | 2,143 | 8,128 | 41.2 | 307 | 2,169 | 2,136 |

Holds, --untidy, at full speed (simulated):

| campus | options | rounds/s | B/round, all links | B/round, into collector | largest relay, kB | saved p99, ms | final p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| kestrel-floors | `--untidy --hold none` | 4,640 | 29,569 | 5,918 | 21,348 | 672 | 956 |
| kestrel-floors | `--untidy --hold all` | 4,857 | 24,569 | 5,640 | 11,086 | 611 | 597 |
| kestrel-floors | `--untidy --hold fixed --deadline-ms 8` | 4,480 | 28,137 | 6,129 | 20,599 | 690 | 686 |
| kestrel-floors | `--untidy --hold fixed --deadline-ms 500` | 4,857 | 24,554 | 5,639 | 10,380 | 611 | 597 |
| kestrel-floors | `--untidy --load-hold-scale 0` | 4,669 | 26,879 | 5,796 | 20,268 | 738 | 757 |
| kestrel-floors | `--untidy` | 4,857 | 24,569 | 5,640 | 11,086 | 611 | 597 |
| kestrel-thin | `--untidy --hold none` | 649 | 20,204 | 379 | 4,082 | 8,050 | 7,754 |
| kestrel-thin | `--untidy --hold all` | 1,868 | 8,701 | 116 | 944 | 2,419 | 2,393 |
| kestrel-thin | `--untidy --hold fixed --deadline-ms 8` | 982 | 12,924 | 251 | 1,849 | 5,606 | 4,804 |
| kestrel-thin | `--untidy --hold fixed --deadline-ms 500` | 1,817 | 9,264 | 133 | 1,506 | 2,931 | 2,754 |
| kestrel-thin | `--untidy --load-hold-scale 0` | 739 | 13,670 | 307 | 1,810 | 6,614 | 6,725 |
| kestrel-thin | `--untidy` | 1,868 | 8,701 | 116 | 944 | 2,419 | 2,393 |

Holds on generated campuses: % of bound (simulated):

| campus | `--hold none` | `--hold all` | `--hold fixed --deadline-ms 8` | `--hold fixed --deadline-ms 500` | `--load-hold-scale 0` | Grove |
| --- | --- | --- | --- | --- | --- | --- |
| campus-floor-500-200 --untidy | 87.5 | 110 | 108 | 110 | 107 | 110 |
| ring-tenant-400-500 --untidy | 32.8 | 73.9 | 26.7 | 0 | 28.8 | 73.9 |
| mesh-none-300-200 --untidy | 62.7 | 101 | 72.1 | 87.9 | 68.7 | 101 |

## Why the adaptive hold

- No fixed deadline serves both cases. With 8 ms, `kestrel-thin` carries 982 untidy rounds/s against Grove's 1,868. With
  500 ms, on-time readings of `kestrel-floors` at 40 rounds/s wait 397 ms against 31.
- At full speed Grove's figures on these two campuses equal those of waiting for all. It differs when a sensor is late on
  a quiet campus, or stalls ([three-failures.md](three-failures.md)).
- The part that grows with the backlog is essential: without it `kestrel-thin` falls from 2,143 to 776 rounds/s, below even
  the fixed 8 ms. It has a price at 40 untidy rounds/s, where it adds 8 ms to the p99 on `kestrel-floors`.

- On the generated campuses it also equals waiting for all, and no other policy beats it. With a fixed 500 ms no round of the
  ring became final during the run. The cause of that was not looked into.

## Where it does not help

On `kestrel-thin` at 40 untidy rounds/s, on-time readings wait 429 ms, against 173 on tidy load and 533 when waiting for
all. No policy did better than 340 ms. On such links each straggler's own partial pays for a packet on every hop.

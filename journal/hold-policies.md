# How long to hold a round

**Problem.** A relay that forwards early sends a round in many partials, and one that waits makes on-time readings as late
as the latest sensor below it. The right wait is milliseconds on a quiet campus, and seconds on a full, thin one.

**Method.** `bench/study/study.py CAMPUSES holds`. With `--real FILE` it runs real processes with kernel links, three replicas,
fsync and TLS, and checks every result; without, the simulator. The study's page, `bench/study/README.md` of commit d34dec0, describes both.

| option | policy |
| --- | --- |
| `--hold none` | Forward at once. Rounds still merge while a link is busy. |
| `--hold all` | Wait for every input. |
| `--hold fixed` | Each round leaves at its deadline, which grows with height as Grove's does. |
| `--load-hold-scale 0` | Grove's policy, without the part that grows with the backlog. |
| none | Grove: a short deadline that grows with the backlog, and an overdue input is excused until it catches up. |

## On real processes

Each cell has both of two runs, on 16 cores of a machine with other work. The runs are in [figures/designs.jsonl](figures/designs.jsonl).
Waits are those of on-time readings.

kestrel-floors, untidy, at 40 rounds/s; 10 s after 3 s of warm-up. A linter shared the cores in some of the first runs:

| policy | kB/round, all links | B/round, into collector | largest relay, MB | saved p99, ms |
| --- | --- | --- | --- | --- |
| at once | 257.5 / 298.2 | 19,040 / 25,977 | 10.0 / 9.8 | 87 / 15 |
| wait for all | 127.6 / 124.6 | 5,808 / 5,807 | 9.5 / 9.4 | 414 / 406 |
| fixed, 8 ms | 192.3 / 185.3 | 10,830 / 9,953 | 9.9 / 10.0 | 50 / 43 |
| fixed, 500 ms | 125.4 / 127.2 | 5,809 / 5,806 | 9.5 / 9.4 | 414 / 410 |
| without the backlog part | 179.5 / 187.2 | 9,342 / 8,773 | 10.0 / 9.6 | 62 / 24 |
| **Grove** | 181.4 / 189.1 | 8,588 / 8,984 | 9.7 / 9.7 | 35 / 31 |

kestrel-thin at full speed; 15 s after 8 s of warm-up, two campuses at a time. In the first four rows the first run is of 526b6ac, before
relays were made to need less processor time. All other runs are of 7bfabc1:

| policy | rounds/s | kB/round, all links | B/round, into collector | largest relay, MB | saved p99, ms | repairs |
| --- | --- | --- | --- | --- | --- | --- |
| at once | 934 / 1,005 | 17.7 / 18.6 | 255 / 242 | 13.1 / 11.2 | 4,588 / 3,998 | 0 / 0 |
| wait for all | 2,047 / 2,151 | 8.5 / 8.4 | 40 / 40 | 12.3 / 11.1 | 2,163 / 1,786 | 0 / 2 |
| fixed, 8 ms | 1,259 / 2,145 | 14.1 / 11.3 | 196 / 115 | 12.3 / 10.9 | 3,375 / 1,835 | 0 / 0 |
| fixed, 500 ms | 1,717 / 2,129 | 10.3 / 8.8 | 137 / 101 | 12.5 / 10.3 | 2,916 / 1,786 | 0 / 0 |
| without the backlog part | 1,579 / 1,393 | 11.2 / 11.3 | 121 / 143 | 10.9 / 11.3 | 2,818 / 3,342 | 9 / 8 |
| **Grove** | 2,120 / 2,076 | 8.5 / 8.5 | 40 / 40 | 10.6 / 10.5 | 1,819 / 1,819 | 0 / 0 |

The same, untidy:

| policy | rounds/s | kB/round, all links | B/round, into collector | largest relay, MB | saved p99, ms | repairs |
| --- | --- | --- | --- | --- | --- | --- |
| at once | 841 / 700 | 25.1 / 21.2 | 267 / 350 | 13.1 / 12.9 | 4,588 / 5,243 | 8 / 0 |
| wait for all | 1,944 / 1,940 | 8.9 / 8.9 | 90 / 90 | 10.6 / 11.2 | 1,917 / 1,901 | 0 / 1 |
| fixed, 8 ms | 1,522 / 1,264 | 13.4 / 14.5 | 161 / 195 | 11.2 / 11.2 | 2,687 / 2,916 | 6 / 0 |
| fixed, 500 ms | 1,990 / 1,990 | 9.0 / 9.0 | 119 / 115 | 11.1 / 10.6 | 1,884 / 1,868 | 0 / 0 |
| without the backlog part | 1,120 / 1,548 | 14.2 / 12.6 | 218 / 156 | 11.0 / 11.4 | 3,604 / 3,211 | 0 / 8 |
| **Grove** | 1,962 / 1,971 | 8.9 / 8.9 | 89 / 89 | 10.4 / 10.8 | 1,901 / 1,901 | 0 / 0 |

- Grove is the only policy that is near the best in all three tables. Waiting for all and a fixed 500 ms match it at full speed, but on
  the quiet campus they hold on-time readings for 410 ms against 31 to 35. Grove pays for that with half as many bytes again.
- Forwarding at once can be the quickest on the quiet campus, for up to three times Grove's bytes into the collector. At full speed it
  loses half to two thirds of the rate.
- A process's size hardly depends on the policy, since the window bounds what any of them holds ([three-failures.md](three-failures.md)).
- **The simulator was right** about Grove and about waiting for all: within 6% in rate, and 397 and 31 ms on the quiet campus.
- **It was too hard on the short holds.** It gave forwarding at once 597 tidy rounds/s, and twice the real bytes into the collector on the
  quiet campus. A fixed 8 ms got 1,251 there, but once matched Grove in a real tidy run. Real relays take time, and merge what
  arrives meanwhile, which is the likely cause.
- Seven of the 24 runs at full speed had repairs with no fault, five of them with a short hold. All were of 7bfabc1, in which relays
  could starve on a full machine.

## In the simulator

One run each, of the code before dead sensors were named only once on a link.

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

The figures from here on are simulated.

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

# From 500 to 20,000 relays

**Question.** Do a relay's memory, the control traffic on a link and the collector's work for each round stay flat as the
campus grows, and is a failure routed around within 2 s at 5,000 relays?

**Method.** `bench/study/study.py CAMPUSES scale scale_at_max`, at 15660e6. Every figure is simulated, from one run;
the study's page, `bench/study/README.md` of commit d34dec0, says what that leaves out. `campus-N` is `grove generate --relays N`, with 48 sensors
a relay. Processor times are real, from a busy machine, with the whole campus sharing one core's caches. They vary by a factor of 2
or 3 between runs. They cover the leader's state machine and consensus, and not TLS, the disk or the store of results.

At 40 rounds/s:

| campus | median relay, kB | largest relay, kB | control on a link, most B/s | B/round into the collector | leader, µs/round | the same in 0.1.0 | p99 to saved, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| campus-500 | 9.0 | 56 | 336 | 230 | 111 | 539 | 8.8 |
| campus-5000 | 9.0 | 459 | 336 | 234 | 130 | 4,343 | 8.8 |
| campus-20000 | 9.0 | 1,856 | 336 | 236 | 198 | 23,043 | 8.9 |
| kestrel | 9.0 | 48 | 336 | 230 | 66 | 536 | 8.7 |
| kestrel-x10 | 9.0 | 61 | 336 | 2,303 | 487 | 5,165 | 8.6 |
| kestrel-thin | 15.4 | 54 | 235 | 168 | 77 | 563 | 175 |
| kestrel-x10-thin | 18.6 | 120 | 231 | 1,666 | 987 | 16,254 | 198 |

The older column was taken before two small speed-ups of that release, and on a busier machine.

At full speed:

| campus | % of bound | median relay, kB | largest relay, kB | control on a link, most B/s | leader, µs/round | the same in 0.1.0 |
| --- | --- | --- | --- | --- | --- | --- |
| kestrel | 104 | 131 | 837 | 788 | 1.6 | 14 |
| kestrel-x10 | 104 | 131 | 884 | 847 | 21 | 173 |
| kestrel-thin | 132 | 127 | 826 | 365 | 5.0 | 9.6 |
| kestrel-x10-thin | 139 | 128 | 862 | 289 | 144 | 952 |

The relay with the most relays below it loses power. The repair ends when a round that was due after the failure is final. Its
time is the virtual time plus the leader's.

| campus | repair, virtual ms | repair, leader's ms | leader's longest call, ms | full plan, ms | epoch, median B on a link | epoch, most B on a link | largest relay, kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| campus-500 | 249 | 2.8 | 1.5 | 0.9 | 12 | 26,160 | 183 |
| campus-5000 | 278 | 41 | 18 | 12 | 13 | 268,310 | 2,363 |
| campus-20000 | 365 | 430 | 251 | 65 | 13 | 1,088,680 | 9,684 |
| kestrel | 250 | 4.1 | 2.1 | 1.7 | 12 | 25,882 | 180 |
| kestrel-x10 | 263 | 47 | 21 | 13 | 12 | 21,445 | 173 |
| kestrel-thin | 888 | 9.3 | 4.2 | 16 | 12 | 35,011 | 178 |
| kestrel-x10-thin | 968 | 71 | 27 | 127 | 7 | 38,318 | 207 |

| what | does it stay flat? |
| --- | --- |
| a typical relay's memory | Yes. |
| the largest relay's memory | No, but it is small. A core relay keeps a route for each relay below it, and passes on their reports and orders: 10 MB during an epoch at 20,000 relays. |
| steady control on a link | Yes, without headers. |
| control for an epoch | On most links. Beside the collector it is about 54 bytes for each relay of the generated campuses. |
| the leader's work for each round | It follows the partials that reach the collector, and not the sensors: under twice as much for 40 times the relays. `kestrel-x10` has ten times the links into the collector, and so ten times the partials. With several trees, a change of tree still costs a pass over the sensors, once a block. |
| repair at 5,000 relays | It meets the target: 0.3 s, and 1.0 s on thin links. |

## Making the leader's work flat

The ledger kept a frontier for each sensor, and checked and moved each twice a round: when proposing a partial and when
applying it. The leader also walked every lease to find the floor, and every sensor to find the overdue.

| option | outcome |
| --- | --- |
| Frontiers as runs of sensor ids | Not built. Its cost is a cover's ranges, which grow with the buildings. |
| One frontier for the sensors that last came in one partial (`ledger/cohorts.h`) | Built. The same cover again costs one comparison. Any other cover costs a pass over its own sensors, as before. The stored form is unchanged. |
| Skip both walks while every sensor is within a 32nd of a window of the final rounds | Built. At first a stalled source's grace began late, since nobody had seen it stop. A unit test caught that. |

At 20,000 relays the leader's longest call, during a repair, still takes 0.25 s. A relay takes 0.22 s of silence for a failure, so
real processes of that size would start needless epochs until they had [learned to wait](false-failures.md). None has been run.

## On real machines

`kestrel-x10` first stalled on 139 machines of one core, with 4,669 complaints from the checker, the first 20 of them about
readings with no verdict. The placement had taken the 200 backbone relays for one building and put them on three hosts, which had
links to every other. With the backbone spread, the same machines held 40 rounds/s. That may also explain part of the earlier
miss on 99 machines, which we had put down to processors in general. One survey in the stalled run took over 30 s. A link that
was wrongly taken for very slow can do that, and now recovers sooner, but we have no log to show that it was the cause.

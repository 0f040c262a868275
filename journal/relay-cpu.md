# The processor time of 500 relays at 40 rounds/s

**Problem.** The target is 4 cores for all relays. In 0.1.0 they took 5.2 to 5.5 on a quiet 32-core virtual machine.

**Where it goes.** A round woke a relay for each source, each child and its ack: 2.95 times on average on `kestrel`. Each
wake-up cost about 75 µs, since the process starts cold. The profile is flat: over half is the kernel's TCP and wake-up
path, and the sums are not visible. The same message between busy threads costs 22 µs ([event-loop.md](event-loop.md)).
There are no needless packets: we counted 78,000 to 80,000 a second, and the frames need 77,800.

427 of the 500 relays are leaves, which wake twice a round whatever we do, and they took two thirds of the time. So
fewer wake-ups alone could not meet the target: each had to get cheaper.

**How we measured.** Twelve cores of that machine, with other work on the rest. Runs one after another differed by 15%,
which hid every gain. So each run gave each variant a random share of the relays, and compared the median leaf, and
parents' time for each input. Only figures in one row compare.

| change | µs for a leaf's round | kept |
| --- | --- | --- |
| no address randomization, for a sixth of the relays | 196 against 235 | no: less hardening |
| relays forked from one process | 178 against 252, both with half of the relays, and with one session | yes |
| one session, and so one scheduling group, for all | 181 against 193; later 117 against 122, 160 against 166 | no: see below |
| a session for every 4 or 8 relays | 160 and 160, against 166 for one each | no: 3% for more code |
| TLS buffers kept | 161 against 165 | yes, for up to 32 connections |
| the same, and the heap in a huge page | 151 against 165 | yes: 2 MB for each forked relay |
| link-time optimization and no PLT | 179 against 184, 150 against 155 | no: 3%, and every test's link pays |
| no PLT alone | 183 against 184 | no |
| static OpenSSL and libstdc++ | 224 against 235 | no: OpenSSL's fixes would need a new package |
| OpenSSL set up before the fork | 181 against 181 | no |
| OpenSSL's read-ahead | 214 against 215 | no |
| CUBIC in place of BBR | 228 against 229 | no |
| `SCHED_BATCH` | 224 against 229 | no |
| prefetching one line for each page-table line at a wake-up | 236 against 235 | no |
| a parent dozes on one missing input | parents: 60 against 70 µs an input, 3.9 against 6.3 wake-ups | yes |

Earlier, in separate runs, static OpenSSL with link-time optimization and no PIE gave 86 against 107 µs a wake-up.
Arming the sleep's timer lazily was not built: that timer is 2% of the profile. Acking every second round would miss the
25 ms to `saved`. The kernel had no TLS.

**A wrong guess.** The first touch of each page stood out in the profile, so we blamed page-table walks, and prefetching
them did nothing. Turning address randomization off, as a test, showed that much of the cost is state that a core keeps by
virtual address. We take that to be the branch predictor; the machine has no counters to prove it. Forking gives all relays
one layout that is still random, as in a pre-forking server. It helps where a host runs many relays, as a lab does. The
price is that a leak of one relay's layout gives away that of the others started with it.

**What failed.** With one session for all relays (a617d5f), a full machine starved some of them for longer than their
neighbours' patience. `kestrel-floors` at full speed on 12 cores had 10 to 15 false epochs and 22 to 57% of its bound,
against none and 67% with a session each. Putting the load in one session too (879ad9a) cured only `kestrel`.

Forked relays also start so fast that dials were refused, and plans kept changing for 3 s. They now all listen before
any dials.

**Result,** in runs of 7 s on those 12 cores, the two builds in turn:

| | 0.1.0 | now |
| --- | --- | --- |
| `kestrel` at 40 rounds/s, cores | 6.36, 5.82 | 3.36, 3.70 |
| `kestrel-floors` at 40 rounds/s, cores | 5.91, 6.05 | 3.76, 3.48 |
| p99 to `saved` in those runs | 27 to 63 ms | 17 to 22 ms |
| `kestrel`, a round every 60 s, cores, over 24 s | 0.068 | 0.039 |
| `kestrel` and `kestrel-floors` at full speed, short of cores, rounds/s | 2,773 and 2,424 | 3,254 and 2,747 |

## Forking belongs to the lab

`bench/readings/relay_start.py build kestrel.json --rate 40`, one run of each, at a load average of over 100:

| relays | cores | the median relay, ms a second |
| --- | --- | --- |
| all forked, with the huge heap | 2.68 | 4.04 |
| half and half, in one run | 3.48 | 4.49 forked, 6.43 one by one |
| all started one by one, as the package does | 4.20 | 6.93 |

The gain needs hundreds of relays on one machine, and the package's units never used it. So both tricks moved from `grove-relay`
to `grove-lab-relays`, which is built but not installed.

## A connection for each sensor

A verdict costs as much as a reading, about 11 µs in `send` alone, and every structure on the way is cold. Verdicts cannot
be thinned for free: Linux sends a bare ACK when a program reads a second small segment that it has not answered. So about
one packet went down for each reading, with every gap that we tried.

| change | result | kept |
| --- | --- | --- |
| verdicts on a common beat of 38 ms | no measurable change | no longer |
| verdicts with the first ack after 30 ms, or after 55 ms | 26.3 against 29.2, 27.5 against 29.4 and 28.4 against 30.5 µs for a reading in the relay | yes |
| a gap of 55 ms | as many packets; sources ping after 60 ms | no |
| equal timers fire in order, so the load sends segment by segment | p99 217 against 541 ms, with 6,000 sensors | yes |
| huge pages, CUBIC or read-ahead in the load | 51 to 58% of a core for each worker, with or without | no |

Sending a verdict between peeking at every second reading and consuming it would avoid the bare ACK. It was rejected on
paper: waits would reach 75 ms plus the load's own delay.

On 12 cores, at 40 rounds/s, one run of 6 s each:

| sensors | relays' and load's cores, 0.1.0 | now | p99 to `saved`, 0.1.0 | now |
| --- | --- | --- | --- | --- |
| 2,400 | 3.5 and 2.5 | 2.6 and 2.5 | 63 ms | 64 ms |
| 4,000 | 6.5 and 3.9 | 4.0 and 3.8 | 126 ms | 70 ms |
| 8,000 | 7.9 and 3.5 | 6.0 and 5.3 | 459 ms | 246 ms |

With 8,000 the cores are full, so 24,000 will not make 100 ms on 32 cores. Of the busy time, 53% is the kernel, 22% OpenSSL
and 20% Grove's own code, and the load is nearly half of it all.

At full rate on 99 machines those 24,000 connections at first saved nothing, through 96 epochs. We inferred that 120 sources,
each pacing at its segment's whole rate, overflowed its queue and took the losses for a dead relay. A relay now gives such a
crowd credit for only 50 ms of its segment at a time, and the same run reached 3,477 rounds/s with 5 epochs. Pacing each
source at its share was rejected on paper: a lone late sensor would have held its campus to about two thirds of the bound.

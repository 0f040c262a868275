# Fewer wake-ups for a frame, and a cheaper store

**Problem.** Four rows of the data path's table were still missed, three of them for processor time: kestrel-floors with room values took 16 cores where the target
is 12, and with uniform values it made 92% on 8 cores where the target is 120%. *Wide* made 19 to 27 million records/s where the target is 30.

**Method.** `perf` on 8 cores of an AMD EPYC (Zen 5), at a raised priority, while others kept the machine at a load of 70 to 550. Runs measured 8 s. The same build's time for a reading
varied by a tenth from run to run, and its rate by a third. So **no rate here is a verdict**, and a gain counts only where samples or a ratio within one run show it.
Only the first table is from an idle machine. No result was wrong in any run.

## The result

These are three runs in turn on 32 idle EPYC cores, of ddc0ab11 and of this work. They measured 8 s, which is shorter than the rules ask. **All four rows are still missed.**

| load | before | after | target |
| --- | --- | --- | --- |
| floors, room values | 307 to 312% on 16.4 to 16.7 cores | 307 to 313% on **14.5 to 15.2 cores** | 300% on 12 |
| of those, the relays' cores | 6.5 to 6.7 | **5.0 to 5.3** | |
| the same with loggers, one run of 30 s | | 279%, and the load takes 13.8 cores | 300% |
| floors on 8 cores, uniform values | 83, 84, 89% | **89, 90, 93%** | 120% |
| *wide*, million records/s | 22.5, 24.6, 25.5 | 23.5, 25.4, 25.9, which shows no gain | 30 |
| the replicas' cores on *wide* | 13.0 to 14.4 | **11.7 to 12.1** | |

Another machine made 132 to 139% on 8 cores before this work, so that row depends more on the processor than on these changes. With the new code kestrel made 105% and kestrel-thin 163%, in one run each.

## Where the time went

With uniform values the kernel had 48% of all samples. In each second, at 2,700 rounds/s, there were 15,000 sends, 24,000 reads, 22,000 waits for events, 164,000 packets and 90,000 timers.
**A fifth of all time was in timer interrupts, in which the lab's wires deliver their packets one by one.** The kernel charges that to whichever process happens to run.
No function of Grove's had more than 1.5%.

On *wide* the replicas had 70% of the time, and their threads other than the loop had 85% of that. Most of it went into coding chunks.

## Each change's own gain

| change | what it removes | own gain |
| --- | --- | --- |
| **In convoys a relay lets a frame gather** | A wake-up for each TLS record of 16 KiB | Relays with uniform values: 47 to 41 ns a reading, in a pair of runs in which the load took 20.6 and 20.5. A frame of 43 KB wakes its relay 3 times, where one of 20 KB took 2 to 3 and one of 85 KB took 6 to 7. |
| Long partials of few series are joined by copying | The table of sums in the relays of floors and buildings | With room values the table had 1.6% of all samples, and the copies have about a third of that. |
| **A merge splices gapless chunks** | Making cells from columns, and columns from those again | Merges on *wide*: 34 to 24 ns a record. |
| The column encoder counts widths and joins codes in vectors | A count and two puts for each value | A fifth of the encoder's samples. Flushes on floors: 25 to 20 ns a record, and 23 in another run. On *wide* it was lost in the noise. |
| The load draws a row in one call | A wait for each series' sums, which were read back as a vector | From 4.7% of all samples to about 2.5%. **This is the benchmark's own cost, and no gain to a user.** |

The store's figures are from `store_bench write` with one thread. Its blocks are the same to the byte before and after, for both campuses.

Together, in runs that took turns:

| ns a reading: relays, replicas, load | before | after |
| --- | --- | --- |
| floors, uniform values | 48.6, 13.2, 20.7 and 42.5, 11.5, 18.4 | 39.1, 11.3, 19.8 and 41.5, 13.8, 21.8 |
| floors, room values | 20.0, 9.6, 10.6 and 21.4, 8.8, 10.7 | 22.4, 9.0, 11.3 and 19.2, 9.1, 10.9 |
| floors with a third of the collector's links, which are then full; 145% both times | 49.4, 16.0, 18.9 | 42.9, 16.7, 18.3 |
| kestrel-thin; 155% and 160% | 55.6, 2.4, 20.6 | 49.5, 2.5, 20.8 |
| *wide* | 16.1, 74.7, 10.0 | 13.8, 55.0, 7.3 |

So relays gain about an eighth with uniform values, and a replica a quarter on *wide*. **With room values these two pairs show no gain,** though three other runs had 17 to 18 ns in the relays.

### Gathering

A source writes its frame faster than its segment carries it. The relay woke at the first packets, raised the socket's low-water mark to the end of that record, and woke again for each record.
Now it raises the mark to 60 KiB and sets a timer of at most 30 ms. A fast link reaches the mark first, so it is never slowed. Short writes, such as probes and acks, are read at once unless they follow a long one.

The price is up to 30 ms on each hop, only in convoys, where a reading waits for a second anyway. A peer gets that much longer to answer a probe.

| option | verdict |
| --- | --- |
| Rest after every turn | Not built. A relay with nothing on its way would wake for the end of each rest, which by the trace saves nothing. A fast link would get one read for each rest. |
| Wait for the end of the protocol's frame | Not built. Its length is known only once the first record is whole, and the pacer cuts long frames anyway. |
| Keep the mark high from one frame to the next | Not built. It would save the first wake-up too, but probes would wait for a whole frame's time. |
| **Gather only on a connection that is within a record** | Chosen. More is then sure to come. |

## Trials that are not in

- **Wires that keep bursts whole,** on the branch `wires-keep-bursts-whole`. The lab's bucket cuts an offloaded packet that is larger than its burst into single packets, and each then costs a timer, a delivery and half an ACK.
  With `gso_max_segs` set to three quarters of the burst, all roles together took **67 ns a reading in place of 82**, in one pair of runs. The rates and bursts stay within the benchmark's rules. But this makes only the
  measuring cheaper, and figures would no longer compare with earlier ones. **On the idle machine it gained nothing:** 89% in one run. Why the two machines disagree was not found.
- **Frames of an eighth of the allowance,** on the branch `frames-by-allowance`. By arithmetic, floors on 32 idle cores may have frames of only 512 rounds, or 43 ms, in an allowance of a second. Twice that would halve the wake-ups that go by frames.
  In one run each on the idle machine, floors made 316% on 14.0 cores, kestrel 105% and kestrel-thin 161%, all on fewer cores.
  That is promising, but it changes the flow control of every large campus, and came too late for the simulators and the portfolio.

## Wrong guesses

- **That the encoder's time was in its passes over the values.** Two fifths of what is left of its main function is the choice of the predictor, a chain of seven vector steps for each of 48 samples.
- **That some large copy or allocation was left in the leader's loop.** Its largest copy is 3% of it, and all copies are 12%. Page faults of the tail were another 12%, in a run that was short of processors.

## What stands in the way

These are floors with room values, from the samples of one run. The rooflines are estimates, those for records from [records-in-lanes.md](records-in-lanes.md) and [coding-chunks.md](coding-chunks.md).

| stage | now | roofline | what is left |
| --- | --- | --- | --- |
| the kernel, in relays and the load | 12.5 ns a reading | 0.3, for copying a byte twice | Wires, and three wake-ups for a frame. |
| TLS, in all roles | 2.1 ns a reading | 0.5 | OpenSSL's code for each record, run with cold caches. |
| a source's rows | 1.4 ns a reading | about 1 | |
| the first relay's rows | 1.1 ns a reading | about 1 | |
| records of fewer than 8 series | 14 ns a record, each way | 6, as in lanes | Each code waits for the one before. |
| the load's values and sums | 2 ns a reading | 0.5 | A lane for each round would avoid sums across lanes. |
| a flush | 20 to 33 ns a record | 5 | Cells of 48 bytes, and the predictor's choice. |
| merges | 7 to 9 ns a record, and 24 on *wide* | 2 | *Wide* still codes each cell twice. |
| the leader's loop on *wide* | 22 ns a record | 10 | The kernel has a fifth, and TLS and copies an eighth each. |

- **Twelve cores are out of reach by cheaper code.** They need a fifth less than 15. The kernel has over two fifths of the time, and none of Grove's own functions has over 3%.
  Relays and replicas take 9.2 of those cores, and the benchmark's load and checker 5.7.
- **The leader's loop limits *wide*.** It runs for 84% of the time, so it would stop at about 30 million records/s even if it never waited. I had suspected the disk, but with all files in memory the rate was 26.4 million.
  So the cheaper store freed cores and gained no rate.
- **With loggers** the load takes 19 ns a reading in place of 11, of which over 2 are in `malloc`. On 8 busy cores that load fell far behind, with a p99 of 30 s.

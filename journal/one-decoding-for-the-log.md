# The leader decodes a record once, on several threads

**Problem.** After the work of [records-in-lanes.md](records-in-lanes.md) and [packed-tail.md](packed-tail.md), *wide* showed no gain at all. Three runs in turn went from
4.6, 4.9 and 5.0 million records/s to 3.8, 4.9 and 6.0, and the p99 until saved rose from 1.6 s to 7 s. The target is 30 million.

**Machines.** Profiles are from a busy Xeon (Emerald Rapids), on 12 cores that others used too. They are processor ns for a final record, from one run each, and vary by about a tenth.
Rates are from idle virtual machines with 32 AMD EPYC cores, which differ from one call to the next. No result was wrong in any run.

## The regression was the load's

The load took one worker for every 32 sources, and *wide* has 48. That worker needs about 200 ns a record on the EPYC, so it stopped at 5 million, which by chance was also the old leader's limit.
Nothing queued in the campus, so the allowance grew to its 512 rounds. The worker then made each source's 512 rounds in turn, 5 s for all of them, and those counted as waits (*inferred* from these figures).

With eight workers the **unchanged** programs made 20.0 million, with a p99 of 1.0 s. So the earlier work had gained four times, and its benchmark hid that. Workers now also go by the number of sensors.
Convoys played no part, since *wide* has too few nodes for them, and neither did the warm-up.

## The result

These are three runs in turn on one machine, of 7f2d10e4 and ed0e9e77. Both had eight workers, so none of this gain is the load's. The command was
`bench/where_time_goes.py 8 wide.json --values room --rate max --warm-up 4 --workers 8`, which is shorter than the benchmark's rules ask.

| *wide* | before | after |
| --- | --- | --- |
| million records/s | 16.4, 17.8, 17.4 | **27.0, 27.9, 22.6** |
| p99 until saved, s | 1.15, 0.97, 1.10 | 0.79, 0.96, 1.00 |
| the leader's loop runs, as a share of the time | 0.99, 1.00, 1.00 | 0.82, 0.82, 0.82 |
| the same, in ns a record | 60, 56, 57 | 30, 29, 36 |
| ns a record in all relays | 156, 139, 149 | 119, 113, 133 |
| ns a record in the three replicas | 536, 446, 486 | 513, 505, 586 |

**The target of 30 million is missed.** The machine waited long for its host during the third run and the portfolio's that followed it, but the two waits were not counted apart.
The replicas are no cheaper in all. The helpers and the fuller machine take back what the second coding cost (*inferred*).

The other loads have one run each, so trust no difference under a tenth. The pairs are from before the tail had stripes, and had the credit's steps that were later dropped.

| load | before | after | the target |
| --- | --- | --- | --- |
| kestrel-floors, room values | 304% on 16.4 cores, p99 1.2 s | 305% on 16.3 cores, p99 1.3 s | 300% on 12 cores: missed. |
| the same with loggers, for 10 s | 315% | 399% | 300%. Links were 94 and 96% full, so both are at the links' limit of about 305%. Ten seconds are too few beside a logger of 10 s. |
| kestrel-floors on 8 cores, uniform values | 58% | 58% | 120%: missed. |
| the same with four workers in place of two, on another machine | | 92% | |
| the portfolio | 193%, largest relay 271 MB | 206%, 232 MB | 160% |
| the same with the final code, while the host was short of processors | | 180%, 318 MB | |

Floors gains nothing here, since its time is in 500 small relays and the load. On 32 cores they alone take 12, so the target needs fewer wake-ups and not cheaper records. On 8 cores relays take 38 ns a reading,
the load 25 and the replicas 14, where 120% allows 71 in all. Half of the relays' time is the kernel's.

## Each change's own gain

| change | what it removes | own gain, ns a record |
| --- | --- | --- |
| **The log passes a link's bytes on** | Coding each record again | The leader's loop: 50 to 38. |
| **Stripes, and three helper threads** | Three quarters of the decoding, from the loop only | The leader's loop: 38 to 31, a follower's: 25 to 18. The helpers take about 10. |
| **The tail is appended in stripes** | Three quarters of the appending, from the loop only | It took 7 there. It was not profiled alone, since the helpers then got no cores. |
| The tail's run is put without a call | A wait for all earlier stores, in a call that read its arguments back as one vector | 30% of that function's samples, so about 1.2. |
| The ledger remembers large covers that fit the campus | A look at every series of each partial | 1.5 on the leader and 0.7 on a follower, by the profile before. |
| **Relays join partials by copying** | The table of sums, where children have different series | 36 became 6 over both hops, and more copying took 2 of that back. |
| The first relay adds one series at a time, in single words | A table of 48-byte records | 17 to 10.5. |
| A source narrows a row by stretches | One wide metric sent the whole row the slow way | 9.5 to 4.7. |
| Many series are forwarded by whole strides in any overload | Partials of a few rounds. A source's frame of 16 rounds comes as 10 and 6, and relays passed the pieces on. | 92% of the log's partials now have 16 rounds. It was not timed alone. |
| A flush keeps its block in pieces | Copies to fresh pages as one buffer grew | Clearing pages: 3.4 to 0.5 in each replica. |

### Passing bytes on

The study had advised against this, because it puts a coder's state at risk. What makes it safe is that nothing is tracked. Forecasts are shared until one owner changes them, and the log
compares its own with the link's as they were before the partial. If they are equal, coding would give the same bytes. In any other case the log codes by itself, as it always did.

| how the log gets back in step after a new chapter | verdict |
| --- | --- |
| Make the links start afresh too | No. It needs a message, and costs the thin links bytes. |
| Spell out the link's forecasts at once | They take about 45 bytes a series, as much as 17 rounds. With five trees that would be 12% more log. |
| **Spell them out once the cover has had 48 rounds in the chapter** | Chosen. A test holds the log to 5% more than the link's bytes. Thin trees never pay it. |

A faulty relay's bytes now reach the followers. That is safe because the leader has decoded them with the same forecasts, and because any state that a forecast can reach survives a checkpoint. A test damages bytes and checks both.

### Threads

| option | verdict |
| --- | --- |
| Decode each link on a thread of its own | Not built. A bad partial would be found after its frame was handled, and the followers would gain nothing. |
| Append to the tail behind the loop | Not built. Views and seals would trail the ledger. |
| **Share one partial's stripes, and wait for them** | Chosen. The machines stay deterministic, and the simulators run the same code without helpers. It costs under a thousandth of the bytes, and 3 to 6% of a tail's room. |

Threads that start for each job would take 5% of it, and the loop would wait for any that got no core. So a `Crew` stays, and its owner waits only for tasks that have begun.

## What failed

- **Stripes for decoding alone gained next to nothing on the EPYC:** 22.4 million against 21 to 22 without, on two machines. The loop then read records from other cores' caches to append them (*inferred*).
  That is why the tail has stripes too. The Xeon's profile had promised a fifth.
- **Six helpers and eight threads for the store,** in place of three and four: 23.3 million, right after 27.0. The loop ran for less of the time, so it waited for longer. The switches are on the branch `wide-knobs-2`.
- **Sixteen entries in flight in place of four:** 21.0 million against 21.7, and the median wait went from 0.45 to 1.0 s. The disk was not the limit, and the queue was only hidden from flow control.
- **Frames of 32 rounds, forced:** 22.9 to 24.2 million against 21.7, but the median wait was 0.7 to 0.8 s. Those switches are on the branch `wide-knobs`.
- **Credit in steps of a stride.** Outside convoys credit moves in steps of a 32nd of the allowance, while frames may have an eighth. On a starved machine two thirds of a floor's relay's wake-ups
  were for credit. But on idle ones the change saved 7% of the relays' turns on 32 cores, 1% on 8, and no processor time. It is on the branch `wide-credit-by-strides`.
- **I guessed that a relay could wait for whole TLS records.** It already does.
- A build that ran while I edited a header left objects that disagreed on a class's size, and relays crashed. I took that for a fault of the change.

## What stands in the way

Processor ns a record on the Xeon, with the study's rooflines. The loops' figures are from before the tail had stripes.

| stage | before | now | roofline | what is left |
| --- | --- | --- | --- | --- |
| the leader's loop | 50 | 31 | 10 | Copies 6, of which the log's bytes on their way to two followers are most. TLS 2.5, the kernel 4.5. |
| a follower's loop | 26 | 18 | 6 | |
| decoding, on all threads | 12 | 13 | 1.5, and 5 for this design | Extremes are a third of it, and still go one by one. |
| an inner relay's hop | 53 | 37 | 7 | Coding 24, copies 8. |
| a first relay | 77 | 55 | | Readings 20, coding records 12. |
| a flush, and merges | 35, 45 | 65 together | 5, 2 | Each cell is still coded twice, since a tail gives a series only 190 cells. |

On the EPYC the leader's loop works for 82% of the time. It sleeps for most of the rest, probably for its helpers' last stripes or for room in the store, which were not told apart.

The store is now two fifths of all processor time on *wide*, so it is the next thing to make cheaper. It runs on threads of its own.

# Half an hour at full size, and what one leader can serve

The troubled portfolio had never run for its whole half hour at full size. **Every figure here is one run,** with `--replica-cores 4`, under the sampler of turns, on 32 cores that other jobs kept at a load of 100 to 400.
So waits and turns are longer than on an idle machine. The runs found two faults: [a hub's thin parent](bugs/hub-takes-a-thin-parent.md) and [pauses of the whole lab](bugs/campus-pauses.md).

The turn budget and the weights of series were later [taken back](turn-budget.md).

## The runs

The later runs have the lab's fix and the changes below. None has the hub's fix. No result was wrong, and nothing was refused.

| load | readings, millions | p99, s | after each loss of the leader, s | resets | the storm drains in, s | longest turn, ms |
| --- | --- | --- | --- | --- | --- | --- |
| troubled for 1,800 s, at ddc0ab11 | 1,933 | **7.5** | 1.74, 1.64, 1.70 | **1** | **15.6**, after 600 s | **882** |
| troubled for 720 s | 793 | 1.44 | 1.49, 1.51, 1.54 | 0 | 8.7, after 240 s | **139** |
| calm for 80 s, with the leader frozen three times and three handovers | 98 | 1.69 | 1.74, 2.20, 1.87 | 0 | | **73** |
| loggers at 40 rounds/s for 25 s | 1,920 | **25.7** | | 0 | | **260** |

The first run's p99, reset and longest turn come from one spell of 45 s, which began with the lab's pauses. The storm of ten minutes has not been run since.
With a frozen leader no source resent anything. The handovers do not show in the mean wait of any second, and the log's own pause was not measured.

## Memory

| MB, the most in each five minutes of the half hour | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| largest relay | 215 | 222 | 233 | 234 | 239 | 243 |
| largest replica | 1,292 | 1,354 | 1,334 | 1,454 | 1,452 | 1,343 |
| mean relay | 12.2 | 12.2 | 12.2 | 12.2 | 12.2 | 12.1 |

All roles count as level. The largest relay does not in the run of 720 s, where it went from 121 to 195 MB in seven minutes and ended at 200.

A heap profile of the largest city at a scale of 0.1 says why it grows. Of 22 MB at the peak, 8.8 were rounds that waited in a lane, 7.0 the forecasts and covers of waves on its links, and 1.8 samples.
Each has a [limit](../docs/dev/architecture.md#limits-on-queues). The allocator keeps what a peak has taken, so the figure rises with the largest backlog so far, and ever more slowly (*inferred*).

## The leader's turns

A long turn was the sum of reading the cores' partials, copying the status, applying an entry, making the next, and perhaps giving orders. [The last work](long-turns.md) declined to end a turn between these, since no message would be answered sooner.
That holds only if nothing is sent in between. A poll's end sends the acks and the new entry, and the next turn hears the peers.

| change | its own gain |
| --- | --- |
| `TurnBudget`: applying, proposing and repairing do not begin after a turn's first 5 ms. A job that is put off owns a later turn. | Each of the ten longest turns is now one job, or one and the status's copy. |
| An entry weighs a series as 128 bytes, and a seal as 64 readings. | Not timed alone. Each core's partial gets its own entry. |
| The answer to a seal no longer looks at each sensor of its lease after an edit. | It had been 6% of the time in turns of over 70 ms. |
| The status uses no ordered maps of all segments and links. | Not timed. They were at most 7% of the leader's process. |

Turns of over 50 ms went from 2.1 a second to 0.2 or fewer. **That overstates the gain,** because only the later run's replicas had priority over other sessions.
Without that priority, the new code had 1.2 to 1.5 a second in a run of 70 s, start and end included. `nice` alone does nothing where each process is a session of its own.

**The target of 50 ms is not shown to be met.** What is left are single jobs: giving orders, a checkpoint's ledger, and applying an edit or one core's partial.
Each took up to about 100 ms here. On an idle machine they had taken 14 to 40 ms.

## Loggers at 40 rounds a second

The leader's loop was on a processor for two thirds of the time, and the whole load took 15.7 cores. It saved about 25 million of the 40 million readings that were offered in a second, with a median wait of 18 s.

| the loop's time | share |
| --- | --- |
| the store's tail: records, and the marks of who was heard | 9% and 17% |
| new covers and forecasts for waves, three times over | 14% |
| the rest of decoding, encoding and decoding again | 20% |
| the two ledgers | 13%, of which 6 come only from the benchmark running ahead of the campus's clock |
| completeness, credit and the status | 13% |

No single lever gives the factor of two or more that is needed, so none was taken. Two designs would pass it. Waves could keep their forecasts by series and not by cover, which changes the log's format.
And a thread could apply entries to the store behind the loop, which takes a quarter off it.

## The relays' cores

| relays, troubled | count | wake-ups a second for each | µs for each | cores |
| --- | --- | --- | --- | --- |
| floors | 9,500 | 3.1 | 82 | 2.4 |
| buildings | 2,500 | 7.2 | 91 | 1.6 |
| cities and cores | 43 | 94 | 240 | 1.0 |

Each of 12,000 bare processes that only echo 200 bytes over TCP took **48 µs** for a wake-up on the same machine. The relays' 51,500 wake-ups a second are thus 2.5 cores before any TLS or logic.
The profile is flat: the switch itself has 15%, and no function of Grove's has 3%. So 3.5 cores need about a third fewer wake-ups, as when a floor hears its verdict only with its next round. That would cost a second of waiting.

The replicas took 0.52 to 0.58 cores, against a target of 0.5. The benchmark asks for two statuses a second, which were 40% of the leader's share.

## What one leader can serve

In the troubled load the leader's loop took 0.15 of a core. At two thirds full that is **4 million sensors in 200,000 series** at a round a second (*inferred*), which is the file's limit.
With loggers at 40 rounds a second it serves 300,000 sensors within 5 s, as measured [before](long-turns.md), and not a million.

# The longest turns of the leader's loop

## The problem

At a million sensors the longest turn of the leader's loop took 207 to 278 ms in a troubled run, and the target is 50 ms. Nobody had traced such a turn.
[The last work on the loop](walks-on-the-loop.md) had timed its jobs one by one, and guessed that a long turn was the sum of several.

## How the turns were traced

| option | verdict |
| --- | --- |
| `perf` on the loop's thread | It gives the mean, and a turn that comes once a minute vanishes in that. It does not see a wait for the disk. |
| Timers around the suspects | They find only what one suspects, and they would stay in the product. |
| **A preloaded sampler** | Chosen, as `bench/long_turns.py`. It takes a stack each millisecond, and keeps those of the long turns. The programs are unchanged. |

The first trace, at a scale of 0.3 on a busy machine, found these. The times are the thread's own, and about twice an idle machine's.

| turn | ms | cause |
| --- | --- | --- |
| a restarted replica replays the gateways' first reports | 680 | A batch was a MiB of the log. A report of 100 bytes costs as much as 100 sensors, so bytes are no measure of work. |
| it replays rows | 80 to 190 | The same. A series in a partial of one round costs about a microsecond, and takes six bytes. |
| all gateways close at once | 135 | The same, on the leader. |
| a follower applies an edit | 115 | Decoding the campus |
| the leader applies an edit | 39 | Six walks over all sensors, and later the freeing of a million names |
| a new leader | 29 | Its copy of the ledger, and orders for every relay |
| an epoch | 17 to 27 | Four walks over all sensors, to find each segment's series |

A plain profile added a surprise: the status took 45% of the leader's process. The benchmark asks for it twice a second. A quarter of that built the planner's whole network, to learn which relays have a path.

## What was done

| change | its own gain |
| --- | --- |
| A replica applies for 5 ms, and then hears its peers. | A replay's turns are as long as one entry. |
| Followers prepare an edit on a thread. | 145 ms leave the loop. The follower goes on confirming entries. |
| A thread frees the former campus. | 30 to 40 ms leave the loop. |
| Each version of the campus has its runs of series. | Mending a plan takes 6.6 ms at full size, and making the orders 7.1 ms. At 0.3 they took 8 to 10 ms each on the busy machine. |
| The checkpoint's thread encodes the forecasts and the histories. | They were 60 to 85% of a checkpoint's turn. The ledger's 17 to 25 ms stay on the loop. The copy that replaces them was not timed. |
| The status asks only for paths, and looks up a history once for each run. The links' use stays coded until a status needs it. | The network was 11% of the leader's process in the profile, the histories 10%, and copying the links' use 3%. No profile was taken afterwards. |
| A wave finds its nearest forecasts in one pass. | The searches were 6% of the loop. It was not timed afterwards. |

## Options that I did not take

- **Ending a turn between its sockets, its posted work and its timers.** The figure would fall at once, but the same work would run in the same order, and no message would be answered sooner.
- **Writing the whole checkpoint on a thread while nothing is applied.** The turn would be short, and the readings would wait just as long.
- **Logging edits and plans by their differences.** A plan's entry costs 1.3 ms, and an edit's 1.1 ms to write. What was slow was decoding and freeing the campus, and threads do that now.
  Differences would change the stored format for no gain on the loop. They would still spare `grove apply` and the followers' threads.
- **Letting a follower find an edit anywhere in an entry.** Partials can be skipped only by decoding them. So the leader ends the entry before an edit of 50,000 sensors or more.
- **Weighing an entry by its series as well as its bytes.** It gives each core's partial an entry of its own, and it was in the traced runs below. I never timed it alone, and it can move the simulators' draws, so it is on the branch `turns-weights`.

## Wrong guesses

- I expected epochs to be slow for their messages. Orders already go only to relays whose part has changed. The time was in walks over sensors.
- The timed checkpoint of 27 ms had an empty row and no waves. In a real run the forecasts of all remembered covers and the sensors' histories took three times as long as the ledger.
  The forecasts are bounded by a count and not by the campus, so they took 35 ms even at a scale of 0.1.
- I looked for spare system calls in the relays. A floor's relay makes three for each wake-up, which is the least, and wakes 2.2 times a second.

## Rows that had never been measured

These are of 39b3b02c, before the changes above, at full size on an idle machine of 32 cores. **Each is one run,** with 10 to 20 s of warm-up, which is too short for the loggers of a minute.
All but the runs at full speed had `--replica-cores 4`. No result was wrong, nothing was refused, no run had a reset, and memory was level.

| load | measured for | result | longest turn, ms |
| --- | --- | --- | --- |
| calm, on wide links | 20 s | The p99 was 1.43, 1.44, 1.51 and 2.46 s at round trips of 12, 40, 120 and 600 ms. | 160 |
| troubled, on wide links, with three kills and an edit | 180 s | The p99 was **11 s**, from one stall. After each kill it was 1.5 s. A storm of 60 s drained in 8.7 s. | **4,580** |
| loggers at 40 rounds/s | 30 s | The median was 11 s, and the p99 **23 s**. | 441 |
| `large-sites`, at full speed | 10 s | 199% of the bound | 202 |
| `crossing`, at full speed | 10 s | 308% of the bound | 167 |
| `small-sites`, calm | 15 s | The p99 was 1.47 s, with 3.8 cores for the relays and 0.6 for the replicas. | 109 |

**The turn of 4.6 s is not explained.** It came about 20 s into the run, before the storm and any kill, and that run had no sampler. It came neither in a second run of 125 s with the sampler, nor in the half hour below.
That second run had a noisy host, and so gave the order of the long turns but no verdict: checkpoints came first, then a new leader, epochs, and a round's herd.

**Half an hour of trouble** ran at a scale of 0.1, with all changes but those to checkpoints and waves, on a machine with a load of 100 to 470. It had three kills of the leader, 15 edits and the storm of 10 minutes.
The p99 was 1.25 s, the storm drained in 5.5 s, and there was no reset. All 182 million readings were right. The leader's longest turn was a checkpoint, at 51 ms.
The largest relay grew from 31 to 75 MB and did not count as level. Its links' memories of covers fill slowly, up to their limit (*inferred*). The other roles were level.

**Loggers at 40 rounds/s are held back by the leader's loop.** At a scale of 0.3 their p99 was 3.1 s, and the loop took 0.37 of a core. With all replicas on one core the same load had a p99 of 8 s, and
no link was over 39% full. Decoding and encoding took 40% of the loop, the store's tail 22%, and the ledger 11%. Waves change their series with nearly every partial, so each pays for new forecasts three times.

## After the changes

This is 3e786179 at full size on an idle machine, with `--replica-cores 4`. **Each row is one run.** The earlier figures are from other machines, and 3e786179 also has other work on speed.

| load | p99, s | longest turn, ms | cores: relays; replicas |
| --- | --- | --- | --- |
| troubled, 40 s | 1.33, from 1.39 | 67, from 219 to 278 | 5.6; 0.60, from 0.64 |
| calm, 20 s | 1.92 | **2,223** | 5.9; 0.58, from 0.8 |

**The long stall came again,** about 10 s into the calm load, and once more without the sampler. A probe beside it saw no pause of the processors or of `fsync`. Both stalls were in the first run on a fresh machine.
So the first touch of a huge page is a suspect, since the store's tail takes those on the loop (*inferred*). To find out, run the calm load under `bench/long_turns.py` right after a build on a fresh machine.

## What stands in the way

- **The target of 50 ms is not met at full size.** A core's partial of 16,000 series and its waves cannot be split, and one turn can decode one, apply another and encode a third.
  Cores would have to cut their partials by sites, or waves would have to keep their forecasts by series and not by cover.
- **A new leader that finds no plan in the log** makes one on its loop, which took 122 ms on the noisy host. That needs an election within a survey of an edit.
- **The relays' 3.5 cores** need cheaper wake-ups, since their number and their system calls are at the least. A wake-up takes about 130 µs because 12,000 processes share the caches of one machine. A real relay has its own.

## What one leader could serve

At one round a second the loop took 67 ms a second for 300,000 sensors in 14,000 series, before these changes and with a status twice a second. That is 0.22 of a core for the million.
So one loop would be two thirds full at **3 million sensors in 150,000 series** (*inferred*), and a round's herd would then take 0.6 s of each second. The file's limit of 4 million sensors is about where it is full.
The cost goes by series and leases, so larger series would allow more sensors. Beyond that, an estate needs several collectors.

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
| A series weighs 64 bytes more in an entry. | A round's three partials get an entry each. It was not timed alone. |
| Followers prepare an edit on a thread. | 145 ms leave the loop. The follower goes on confirming entries. |
| A thread frees the former campus. | 30 to 40 ms leave the loop. |
| Each version of the campus has its runs of series. | Mending a plan takes 6.6 ms at full size, and making the orders 7.1 ms. At 0.3 they took 8 to 10 ms each on the busy machine. |
| The checkpoint's thread encodes the forecasts and the histories. | @CHECKPOINT@ |
| The status asks only for paths, and looks up a history once for each run. The links' use stays coded until a status needs it. | @STATUS@ |

## Options that I did not take

- **Ending a turn between its sockets, its posted work and its timers.** The figure would fall at once, but the same work would run in the same order, and no message would be answered sooner.
- **Writing the whole checkpoint on a thread while nothing is applied.** The turn would be short, and the readings would wait just as long.
- **Logging edits and plans by their differences.** A plan's entry costs 1.3 ms, and an edit's 1.1 ms to write. What was slow was decoding and freeing the campus, and threads do that now.
  Differences would change the stored format for no gain on the loop. They would still spare `grove apply` and the followers' threads.
- **Letting a follower find an edit anywhere in an entry.** Partials can be skipped only by decoding them. So the leader ends the entry before an edit.

## Wrong guesses

- I expected epochs to be slow for their messages. Orders already go only to relays whose part has changed. The time was in walks over sensors.
- The timed checkpoint of 27 ms had an empty row and no waves. In a real run the forecasts of all remembered covers and the sensors' histories took three times as long as the ledger.
  The forecasts are bounded by a count and not by the campus, so they took 35 ms even at a scale of 0.1.
- I looked for spare system calls in the relays. A floor's relay makes three for each wake-up, which is the least, and wakes 2.2 times a second.

@RESULTS@

# One flow control, on what relays measure

**Problem.** 0.3.0 had three ideas of "loaded". One compared the pace with the fixed-width plan, so a campus with idle links could
count as overloaded, and one that was out of processors could not. Backlogs sometimes never drained, a starved machine missed
a fiftieth of its maximum, and late answers passed for failures.

**Method.** `grove-sim-flow` was written first, and showed the faults of backlogs, halved links, late sensors and slow segments.
Real runs had virtual machines of 8 cores, kernel links, room values, and 12 to 15 s after 8 s of warm-up. Each figure is one run unless it
says otherwise. Those machines differ by up to a factor of 2, so figures that processors limit compare only within a row.
Nothing here was measured on 32 cores, and the figures for "now" come from several of the last commits.

## Before and after

| what | 0.3.0 | now |
| --- | --- | --- |
| tenants at full speed: share of the bound, efficiency, p99 to final | 315%, 85%, 2.0 s | 347%, 94%, 0.89 s |
| buildings | 260%, 83%, 2.4 s | 279%, 89%, 1.03 s |
| thin with a quarter of its sensors, so that links limit it | 255%, 61%, 3.7 s | 343%, 83%, 0.93 s |
| floors; kestrel, both short of processors, two runs | 65 and 68%; 67 and 70% | 73 and 74%; 69 and 69% |
| tenants at 40 rounds/s, median and p99 to saved; `--untidy` | 103, 215 ms; 332, 492 ms | 52, 107 ms; 174, 307 ms |
| kestrel on 2 cores: maximum; p99 at 200 rounds/s | 767 rounds/s; 11 s and a restart | 2,338; 0.5 s |
| a connection for each of 6,000 sensors at 40 rounds/s, p99 | 6.0 s, 5 repairs | 0.27 and 0.30 s, none |
| relays of kestrel at 10 rounds/s | 3.1 cores | 1.2 |
| a segment at a five-hundredth of its rate: longest stall | 86 s | 1 s |
| 1% of packets lost, repairs in a minute | 15 | 0 in three runs |
| simulated backlogs that miss 1.5 times the ideal plus 1 s | 11 of 120, the worst by 11 times | 4 of 120, the worst by 1.6 times |

## What each step gained

| step | gain |
| --- | --- |
| Ask the kernel what is undelivered before calling a link or segment slow (5ea2753) | The slow segment: 86 s to 1 s. |
| More time only when the kernel shows a loss being mended (the same commit) | 15 repairs to 0. It needs no socket option, and a real failure is noticed as soon as before. |
| Patience that follows the lag, and probes only while an answer is owed (the same) | On 2 cores at 200 rounds/s: p99 11 s to 3.2 s, and no restart. |
| Queues in marks, the window in Credit, gaps by the link's use, strides | tenants 85% to 91% efficient, and 2.0 s to 0.85 s. On 2 cores, 3.2 s to 0.9 s. These went in together. |
| Sources report their lag, and write further ahead when they lag | On 2 cores: maximum 958 to 1,514 rounds/s, and 0.9 s to 0.4 s. |
| Whole packets from half use in overload, and waiting for laggards only while a queue stands | Simulated halved links: 97% to 126% of the bound. |
| Stay in overload while sources want credit | The same: 104% to 123%, after a change that had lost it. |
| Blocks of a sixteenth of the window, not a sixty-fourth | buildings 86% to 89% efficient, tenants 92% to 94%. |

## Trade-offs run both ways

| choice | one way | the other | chosen |
| --- | --- | --- | --- |
| Trials of all links once one is slow; 30 simulated halvings | with: 91% of the bound, fairness 0.85 | without: 93%, 0.89; presuming others slow too: 97%, 0.90 | Presumption. 5ea2753 still has the trials. |
| Pairing rounds, kestrel at 40 rounds/s on 8 cores | never (0.3.0): 4.2 cores, median 23 ms | by the lag: 3.8 cores, 45 ms; the p99 is 76 ms in both | By the lag, and always in a crowd. |
| The least window, as a share of the tempo's time; tenants | 0.26: 92%, 0.83 s | 0.3: 94%, 0.89 s; 0.35: 93%, 1.2 s | 0.3 |
| Writes capped at half a packet while there is room | mean drain 0.50 of its limit | uncapped: 0.41 | Uncapped. |
| Feedback every packet time, or every second one; tenants | 92% | 88% | Every one. |
| Pace on a slow link; simulated halvings | twice the measure: fairness 0.95 | 1.1 times: 0.94 | Twice, which also finds a recovery. |

The lag is read from the kernel's timestamps, and not from the excess delay of acks. Acks also wait for holds, so a long hold
would prove the load that causes it. That variant was not built.

## Wrong guesses

- *The front's pace is the campus's rate.* It stops while the floor waits for a straggler, and the window shrank with it to a tenth.
- *No queue means no overload.* A tight window hides the queue. Leaving overload then let a backlog loose, and sources scattered.
- *Rounds that wait at a source show a full segment.* On a busy machine they wait for the processor, beside an idle wire.
- *Repeated leaps would cure slow drains.* With one leap, the same five simulated seeds missed. They stayed for sources that fall
  behind twice, as one did in 0.3.0 and never came back.
- *A calm segment needs no gap between frames.* Once ACKs were charged exactly, frames of one round filled a 100 kbit/s segment
  with headers, and calm waits went from 86 to 520 ms. Frames now grow with the segment's use, as a link's writes do.
- *Waiting longer before calling victims' lag an overload would spare bystanders.* With half a window, tenants at 250% and `--untidy` refused readings.

## Lockstep on 32 cores

55aa0a8 and 0.3.0 in turns, room values at full speed, 20 s. Every run is here. The newer load is 10 to 20% cheaper, which may be part of the gain.

| campus | 0.3.0: share, efficiency, p99 to final | now |
| --- | --- | --- |
| kestrel | 211%, 62%, 0.52 s; 227%, 67%, 0.61 s | 233%, 71%, **1.70 s**; 231%, 70%, **1.82 s** |
| floors | 263%, 80%, 0.40 s | 266%, 81%, 0.37 s |
| thin | 304%, 77%, 2.6 s | 329%, 83%, 1.2 s |

Kestrel's waits are three times as long, and its replicas cost 1.7 times as much for a reading. Neither was traced.

## What is left

- `--untidy` at light load still waits three times as long as tidy load on these machines. Shorter gaps, earlier setting aside
  and shorter holds changed nothing there. Its p99 ran from 150 to 504 ms in nine runs on eight machines, with a median of 307.
- `half-the-capacity` reaches about 120% of the bound, against 92%. Its fairness is usually 0.91 to 0.97, against 0.81 to 0.88, but one run in
  three is lower, down to 0.80, which is the test's limit. Sources that lead by a window begin to refuse readings later than the others, which is the likely cause.
- `grove-sim-flow` misses its limits in 7 of seeds 1 to 160, and so is not among the tests. For a while it was, with 40 seeds for 60, twice the time for
  a backlog beside a repair, a fairness of 0.8 and a share of 0.5. Those limits were set after seeing the misses, so the first ones are back.
  - Four backlogs drain 6 to 17% too slowly; earlier builds had one at 60%. In seed 35 a paused head's links return in three epochs, and the last source waits 2.4 s for them.
  - Two halvings have a fairness of 0.89 and 0.899. In seed 37 sources part as their buffers fill at different times.
  - In seed 39 a slow segment gets 0.57 of its rate for 0.6. It leaps to the present, where its rounds get no verdict yet. Not leaping on a slow segment is untried.
- `tuning.h` grew from 80 constants to 118. Some were inline before, but most are new.

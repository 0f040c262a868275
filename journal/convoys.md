# Convoys: frames, blocks and the allowance, sized together

**Problem.** At `--rate max` the portfolio of a million sensors made 31% of its bound on 32 cores. Relays took 17 cores, half of it in the kernel, and the fullest link was
13% full ([where-the-time-goes.md](where-the-time-goes.md)). A frame was the rate times at most 0.4 s, and at most an eighth of an allowance of 128 rounds. Blocks of 4 rounds
cut each frame up again. So a low rate gave short frames, and short frames kept the rate low.

**The roofline.** A frame must wake a floor's relay twice: once for the readings, and once for the answer. With 21,500 relays and sources and about 0.2 ms for each, one frame
from everybody costs 4 core-seconds. At 143 rounds/s, which is 160%, that is 36 cores with frames of 16 rounds and 4.5 cores with frames of 128. Frames of about a second are
thus needed, and every other message has to be as rare as they are.

## The design

| part | what it removes |
| --- | --- |
| Long frames only while credit holds most sources back in overload | No wait is added at a rate that the campus carries. |
| Their length goes by the number of nodes and by the lag | A campus of under 240 nodes never has convoys, so a busy machine cannot give it frames of a second. |
| Credit ends on a multiple of the stride, and acks wait for it | Credit used to move in 32 steps an allowance, each of which woke every node. |
| Probes and reports of received bytes wait for the next frame | With frames of a second and probes after 0.4 s, probes would be most of the messages. |
| A schedule of runs in proportion to the trees' shares | A long block on a thin tree held up the allowance for seconds. The study measured 78% for that at a scale of 0.1. |
| The allowance may be four times the planned limit | 128 rounds hold only one long frame. |
| Relays forward 16 rounds at a time | Partials of 3 rounds and 15,000 series reached the leader. |

The hard limits on a relay's and the leader's memory did not have to grow. What children send is bounded in bytes by their shares, however long the allowance is.
Only the point at which a relay stops waiting for siblings grows with it. A large child may now have a quarter of its parent's memory and not an eighth, which is by arithmetic and was not measured.

The schedule's lap has an irrational length. That alone mends the load that reports in every second round: `periodic_load_uses_one_tree.py` now passes.

## Measurements

Every figure is **one run** of 6 to 20 s on an idle machine of 32 cores, so trust no difference under 10%. No result was wrong, and memory was level in all. Each column had a machine
of its own, and the second was slower: it took 45% longer to build. The columns also differ by the work on the replicas that had landed meanwhile.
"Off" is the same build with convoys switched off, so it has the new schedule.

| share of the bound, and cores of relays | first design, old replicas | second design | off, beside it | final design |
| --- | --- | --- | --- | --- |
| portfolio, full size | 47%, 4.5; the leader was the limit | 110%, 10.3 | | **195%, 10.4** |
| scale 0.3 | 244%, 4.5 | | | **238%, 5.7** |
| scale 0.1 | 218%, 2.2 | 185%, 7.8 | | **229%, 3.2** |
| 0.3, flat: buildings hang from the cores, with no relays on floors | | 264%, 3.9 | | |
| 0.3, deep: floors in chains of up to 12 | | 240%, 7.4 | | |
| kestrel-floors, room values | 149%, 4.0 | 294%, 6.7 | 284%, 10.4 | **308%, 6.8** |
| kestrel-floors, uniform values, 8 cores | 62%; 53% when off | 36%, with two workers for the load | | **86%, 3.4** |
| kestrel | | 98%, 4.9 | 103%, 11.5 | 104%, 6.0 |
| kestrel-thin | 132%; 165% when off | 170%, 4.7 | | 166%, 4.2 |
| kestrel-thin, untidy | | 162%, 5.2 | 160%, 6.1 | |
| kestrel-thin-tenants | 168%; 165% when off | 167%, 3.5 | | 160%, 2.2 |
| kestrel-thin-buildings | | 144%, 2.6 | 146%, 5.1 | 145%, 2.8 |

The portfolios had room values and paced links, and the others had the kernel's links. The full size reaches its rate about 12 s after the load starts, and was measured after 15 s.
Its floors' relays then wake 3.0 times a second for 1.35 frames, against the roofline's 2.7. Its buildings' relays wake 13 times, mostly for the packets of their thin uplinks.

**Each part's own gain.** Convoys as a whole take a third to a half off the relays' time where links are the limit, and change the rate there by a few points either way. With the old replicas they took
the full size's relays from 17 cores to 4.5. Forwarding 16 rounds at a time showed no gain of its own: 110% with it and 113% without, while the allowance was the limit. Eight frames in place of four gave 60%
against 47% at full size, in a run that also dozed longer, and 227% against 218% at a scale of 0.1. Frames of up to 2 s gave 187%, so 1.2 s stays. The schedule, the credit's steps and the quiet probes were not timed apart.

**The price** is the wait at full speed, which is the allowance. Its median went from 0.55 to 1.0 s on kestrel-floors, and from 0.26 to 0.38 s on kestrel. The full size waits 3.3 s, as it did before. A frozen
peer is also noticed later in convoys, by one and a half frames. Relays also hold up to four times as many rounds.

**Through faults.** kestrel-floors ran at full speed on 8 cores of a busy machine, while the busiest relay was killed, another paused, and the leader killed. With all of this release's work it made 123% with a p99 of 2.3 s,
against 44% and 3.2 s before. No result was wrong. The largest relay peaked at 108 MB against 44 MB, and was level. The full size's peak was not recorded.

At 40 rounds/s the p99 until saved was 11 ms on kestrel and 14 ms on kestrel-thin-tenants. The portfolio's loggers at 40 rounds/s and a scale of 0.3 had a p99 of 2.2 s, after a warm-up of only 15 s.

## Wrong guesses

- **That a lag of 4 ms shows full processors.** A convoy wakes all nodes at once and so makes its own lag. The first design then went straight to the longest frames, with four to an
  allowance, and kestrel-thin fell from 165% to 132% with most cores idle. Frames now grow in proportion to the lag.
- **That frames of a 16th of the allowance are enough where processors are free.** At a scale of 0.1 the queue of one thin link steered the allowance down to 77 rounds, frames had 4, and the rate was 185%.
- **That four frames keep the way busy.** The full size used only 17 of 32 cores with four, and kestrel lost 5%.
- **That a longer doze would matter.** Sleeping on one missing child for as long as the lag saved 7% of the relays' time at a scale of 0.3 and gained no rate. It would delay answers to probes, so it is not in.
- **That thrift needs a signal from the leader.** A flag that some link queues is nearly always set among 2,500 sites. The gateway now allows a verdict the time that its frames' linger explains.
  Its own gain was not measured: on 32 cores the verdicts may be quick enough without it.

A seed of the locality simulator found an older weakness once the draws had changed. Live rounds that missed their siblings by 0.1 s went aside, and waited 0.4 s there behind another
source's backlog. Rounds within a 16th of the allowance of most sensors now stay in the main lane.

## What stands in the way

- **The full size** uses 20 of 32 cores, and its fullest link is 57% full. Its allowance is at the limit of 512 rounds, and a frame needs 3 s for its way, since all nodes of one level work at the same moment.
  A larger allowance should raise the rate, at the cost of memory and of the wait.
- **kestrel-floors with room values** fills its links with 16.6 cores, where the target is 12. Relays take 6.8, the replicas 4.3 and the load 5.5.
- **kestrel-floors with uniform values on 8 cores** makes 86%, where the target is 120%. Relays and the load take 5.5 cores, so they alone would need 7.7 at 120%. A floor's relay wakes 45 times a second for
  7 frames, because the kernel's links cut each write into packets and deliver them by timer. The profile is flat, and nearly half of a relay's time is the kernel's. That cost goes by bytes, so longer frames do not lower it.
  Each such run also had an epoch or two with no fault, with convoys and without.
- **A link that does not fill at the plan's rate while another queues** still steers the allowance down, since it goes by the worst queue. Convoys only put a lower limit under it.
- **A campus with a source for each sensor** has no convoys. Its segments' allowances are shorter than a long frame.

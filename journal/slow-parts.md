# Slow is a kind of failed

**The problem.** One slow disk, or one relay or leader that lost packets or lacked a processor, slowed the whole campus until a person guessed the cause. With syncs of 2 s on the
leader, `saved` took 5 s and the status said "Problems None". A dead part cost less than a slow one, since every timeout asked only whether a peer was silent.
[docs/dev/slow-parts.md](../docs/dev/slow-parts.md) says how it works now.

The main danger was the opposite mistake. The tests run on an overloaded machine, and a real campus at its limit has a leader and core relays that are far slower than their idle peers.

## The options

Only the chosen ones were built. The others fell on paper, so they have no figures.

| question | rejected | chosen |
| --- | --- | --- |
| Who judges a relay? | Its neighbours, by a vote. Each has few samples of one link, those with idle links have none, and the leader could not tell a bad link from a bad relay. | The relay itself. It pools five links, sees its own stalls, and so knows the cause. |
| How is starved told from busy? | By the campus's lag or overload. But a starved core relay causes both. A thread that only sleeps would be fair, but costs 50,000 wakes a second in a lab of 5,000 relays. | By its processor time: a process that gets over 5% of a core is excused. |
| How is loss measured? | By the kernel's count of resent packets. It sees one direction, and nothing on a link that is passed over. | By silence while a Check is open. A full link is never silent, so a queue does not pass for loss. |
| How is a relay avoided? | By a low rate in the plan. Its children would stay below it, and surveys and leases would still go through it. | Surveys leave it out, so every rule of repair holds as it is. |
| How is it tried again? | By using it after a time. Each try would cost ten bad seconds. | It keeps measuring while it is unused. |
| What is compared? | Means. One stall of 10 s would decide. | The part's better fifth against its peers' worse fifth, over ten seconds and at least three samples. |

## What each part gains

The shared scripts ran on machines that are namespaces, at load averages of 80 to 300. The figures are from 15 s after the onset, as the range of all runs, and every answer was right.
"Before" is from the study of failures. Each script has one fault, so each row is one change's gain.

| fault | figure | before | after | runs |
| --- | --- | --- | --- | --- |
| The leader's syncs take 2 s. | median `saved` | 5 s | 0.015 to 0.028 s | 4 |
| The busy core relay loses 30% of its packets. | worst `saved` | 7 to 12 s | 0.03 to 0.46 s | 4 |
| It runs for 1 ms in 500. | worst `saved` | 2.7 s | 0.30 to 0.36 s | 4 |
| The leader loses 30% towards the relays. | worst `saved` | 7 to 11 s | 0.03 to 0.49 s | 4 |
| The serving host's syncs take 2 s. | worst answer | 7.8 s | 0.01 to 0.16 s | 3 |
| The standby's do. | worst answer | 7.9 s | 0.01 to 0.20 s | 3 |

A leader that ran for 2 ms in 250 also gave way and was named, in one run. The first 10 to 15 s are as bad as before, and a slow serving host's handover held one write for 11.7 s.

## It holds still

Each lab had three replicas on the machine's one disk, at load averages of up to 280. None had a change of term, a slow part in its status, or a wrong result.

| lab | minutes | worst `saved` |
| --- | --- | --- |
| 12 relays at 20 rounds/s | 15 | 0.17 s |
| the same at idle priority | 15 | 0.37 s |
| 80 relays on one core, at full speed, which a segment limited | 7 | 0.49 s |
| 500 relays on two cores, at full speed, with turns of the leader of up to 0.18 s | 8 | 3.4 s |
| 16 relays on one core with 80 busy loops, beside a writer that synced 300 MB again and again | 8 | 1.0 s |

This noise seldom reached the harmless times for long. Noise that does was tried only in `grove-sim-slow-parts`. What the checks cost an overloaded campus was not measured.

## What failed

1. **Two late answers as the sign to begin.** A quiet link is probed so seldom that the second came after up to 11 s, and 10 of 708 seeds missed the 15 s. Now one is enough unless
   processors are short, and the node asks the other end to measure itself. That left 1 of 1,100, which a lower harmless time for the network mended.
2. **Witnesses with one link.** They vouched that the network was well elsewhere, so with loss everywhere a relay was blamed. Now only a witness's other links count.
3. **A relay that was passed over waited for an election.** It had lost the collector, so it kept its sources for 3 s. With a short grace their leases lapsed, and readings were refused as late.
   It now sends them away at once, and the leader acts only on a fresh complaint.
4. **"It still has a source" as proof that a relay is needed** once took a relay back for ten minutes without need. Now one and the same session must have stayed for 16 s.
5. **A slow host as an ordinary spare** was dropped on paper. It would go on syncing, and the writes that it passes on wait on the same thread.
6. **A wrong guess.** Two fixed seeds of older simulators failed after the first landing, and the checks on thin links were blamed. But 8 of 48 lossy seeds had a needless repair both before and after,
   and the other seed failed with the checks switched off. Only the random draws had moved. Checks now keep off thin links all the same.

## What is left

- One lossy link of a relay with several, a gateway's lossy uplink, and loss on links under 1 Mbit/s are not judged.
- A relay that is both starved and over 5% of a core is taken for busy.
- A follower with a slow disk answers queries as late as it syncs. It is named, but clients are not steered away from it.
- A new leader uses a slow relay until the next complaint.
- After many false suspicions a node rests for up to 30 s, which puts a true verdict off by as much.

## The leader's failures, at small scale

These two targets had no figure. Both were run three times with three faults each, on 12 cores of a machine at load averages of 150 to 500. Nothing was resent or reset, and no result was wrong.

| fault | target | figure |
| --- | --- | --- |
| The leader is killed on kestrel-floors at 4,250 rounds/s, which was 80% of its highest rate there. | Saving pauses for at most 0.5 s. | No replica's log grew for 0.05 to 0.11 s. The longest `saved` of a whole run was 0.41, 0.48 and 0.75 s. |
| It is frozen for 5 s in the calm portfolio at a tenth of its size. | A p99 of 3 s afterwards, at full size. | 1.05 to 1.65 s. |

The pause is the longest gap in the sizes of the log files, polled every millisecond. It leaves out the time from the new leader's first entry to the first verdict.

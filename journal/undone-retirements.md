# A restore undoes a retirement

**Problem.** The backup has gateway A. A is retired, and B gets its sensors. After a restore, A returns and reports first. The log cannot know that A was retired,
so A's rows, empty or not, took the rounds in which B had acknowledged readings. The site audit found the first case of this, and
`test_it_takes_none_of_the_successors_rounds_if_it_reports_first` fails on 5091236a.

| option | verdict |
| --- | --- |
| B reminds the log of the retirement | Built first. It ends the wait for a dead A, but only while B has not restarted, and not if A is faster. |
| The log lets no lease deliver during the roll call | Not built. It changes how stored entries replay, and holds up every gateway after even the shortest restore. |
| The log keeps which cells A has filled | Not built. Relays merge rows, so only A knows that. |
| `grove restore` reads retirements from the old log | Not built. New machines have no old log. |
| A gateway that could have missed a retirement delivers nothing in the roll call's 30 s | Chosen. |

A retirement listens for 10 s first. So a primary that heard the lost history less than 10 s before the new one began delivers at once. Any other waits, and acknowledges meanwhile.
B's report then shows the overlap, and the log retires A again.

**A trap.** A lease that waits sends no signs of life, so `grove retire` would have taken a live gateway for lost. During a roll call its reports count as such signs.
The first draft dated them by the wall clock, where the check uses the steady one.

**Cost.** After most real restores, gateways' provisional results come 30 s later. Final results waited that long already.

An override begins a history too, and there the wait broke a test which expects a backlog within 30 s. The wait is now 20 s, which gives B a third less time.
Telling an override from a restore would have needed new state in the leader.

**Left.** If B reports after those 20 s while A runs, A still takes its rounds. That includes a B whose segment needs a `grove apply` first.
Two copies of A that find each other also acknowledge until they reach the collector: to them a retirement looks like an outage of the uplink, through which they must serve.

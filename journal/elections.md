# A new leader carries on

**The problem.** A new leader named no members in its first survey. So every relay dropped what it held, every lease was granted again, and every source
resent. On real machines that cost 21 to 44 s at 300,000 sensors. In the portfolio on one machine, the last lease came 9.8 s after the kill, because 62 entries
of grants queued behind the resends. None of it was needed: leases and the plan are in the log, and relays already keep what has no ack.

docs/dev/architecture.md, under "Elections", says how it works now. The stored format did not change.

## The options

| option | what it needs | chosen |
| --- | --- | --- |
| A. Data flows at once, and a whole survey runs beside it | Members from the log, the term in credit, new ids for the trees | yes |
| B. The survey stops at the relays next to the collector | Also routes, drains, twins and releases without asking, and a second way for relays to learn that they must repeat their questions | no |

The study's prototype of B stalled in 3 of 600 seeds. **Those seeds were not traced, and B was not built.** In A, the whole survey already makes every relay repeat its questions
and report its state, by code that every repair uses. B would need a second path for both. In the study's simulation B shortened the longest wait of near
sites by about 0.1 s, and that of far ones not at all.

A has two costs that B would save:

- Every relay takes part in a survey and gets new orders. That took 88 to 93 ms for 1,207 relays on 8 cores, and grows with the campus.
- New leases, and answers to seals and to gateways' reports, wait for the survey's end. With simulated sites at 600 ms and 2% loss, that is 1.2 to 1.7 s. Rows do not wait.

For the trees' ids, the study proposed to log the first id. But orders leave before their plan commits, so the log can be behind the relays. The echoes know
the truth, and cost one more byte.

## What it gains

All real runs were on 8 cores of a machine whose other cores and disk were overloaded, with paced links. Each is one run. **Full size was not measured.**

| | before | after |
| --- | --- | --- |
| the portfolio at 0.1, calm, three kills: p99 in the 2 s after each | 1.6 s (the study, on 12 cores) | 1.41, 1.15 and 1.16 s |
| kestrel-floors at 3,200 rounds/s, 80% of its highest rate there: the longest pause in the followers' logs after a kill | not comparable: the old build cannot carry this rate | 0.10, 0.14 and 0.19 s; in two earlier runs about 0.2 and 0.25 s |
| the same, three kills in one run: p99 in the 2 s after each | | 0.86, 1.16 and 0.64 s |
| resets, and readings resent by sources, in the two runs of three kills | one reset for each kill | 0 and 0 |
| `grove-sim-portfolio`, sites up to 600 ms away: the longest wait, calm and through a failure of the leader | 1.6 to 1.8 and 4.0 to 4.6 s (the study) | 1.6 to 2.0 and 1.7 to 1.9 s, for five kinds of failure |

The pause was measured by polling the sizes of the followers' log files every millisecond. Without a fault, that showed gaps of 30 to 90 ms.
The floor is the time to notice the failure, two syncs for the vote, two commits and a round trip. The runs are within about twice that, and their noise is as large.

## The handover

A leader that gets SIGTERM stops proposing, and tells a follower with its whole log to stand at once. In the simulator, another replica leads 3 ms after the signal, against 32 ms after
a kill. On kestrel-floors at 3,200 rounds/s the log paused for 55 and 74 ms, which is hardly above the calm gaps.

The first idea was to tell all followers to forget their leader, so that they would grant the pre-vote. That races with the leader's heartbeats and with the heir's request.
The pre-vote is no part of safety, so the heir simply skips it.

**At full size it probably misses 0.1 s.** The new leader copies its ledger, and works out all orders only to learn its tempo, before it sends the survey. The study measured
40 ms and 20 to 40 ms for those. The heir could do both while the old leader drains. No command moves the lead yet, though `Consensus::hand_over` would serve one.

## What the simulators found

`grove-sim-locality` from seed 1000000000 fails one leader after another, and demands that no source resends or asks for a lease.

1. **A replica that had just restarted won the election before any relay had dialled it.** It reached nobody, logged a plan without relays, and so reset the campus at the next survey.
   This failed 10 of 70 seeds, and would have happened in rolling restarts. Such a leader now withholds its orders for the first second of its life while a relay next to it is missing.
   A wait for every new leader was rejected, because a machine that takes the leader and a core relay with it must be repaired at once.
2. **A leader that froze during its first survey logged a plan without paths,** although it had heard all relays. The members now come from the logged rates of the links, and not from the plan.
3. **A replica with no links can still win,** if the relays' dials hang after its machine has rebooted. The campus then waits for the links or for the rule that deposes such a leader, and
   sources resend. This is open, and the scenario strikes only while every replica has its links. Such a replica should stand later than the others.

The planted bug `no_reset_after_restore` fails 10 of 600 seeds of the gateway's simulator, one of them with a lost reading.

Before any of this, 3 of 12,000 seeds of `grove-sim` failed, and all three were the simulator's own mistakes. Twice the auditor had forgotten that an earlier leader's faster clock
had made some rounds credible. Once the last sources leapt past the clock without stating a replay.

## What stands in the way now

- Followers of a large replica see its connections close only about 0.3 s after the kill (the study). That is now the largest step.
- The relays next to the collector flood their alarm through the campus when they lose the leader, which wakes every relay once more.
- A digest of the orders in the echoes would let the new leader keep the trees, and send orders to nobody.
- A new leader's flow control starts afresh, so under load frames are short until it has measured the lag again.
- If a leader dies while orders that reverse an edge of a tree have reached only one end, data could circle in the old tree until the alarm for a stall resets the campus. This is reasoning, and no seed was seen to do it.

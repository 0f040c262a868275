# False failures on busy machines

**Problem.** A peer that left a probe unanswered for 160 ms counted as failed, and a leader that was quiet for 300 ms was
replaced. On 99 small machines `kestrel-x10` made 22 needless repairs and had a p99 of 1.9 s at 40 rounds/s. We guessed at
starved processors, and then reproduced it on one machine of 32 cores (2610414, paced links):

| offered | final rounds/s | epochs | what the log showed |
| --- | --- | --- | --- |
| 10 rounds/s | 0 | 231 | A survey of 5,000 relays took 200 to 650 ms, longer than the patience. |
| 40 rounds/s | 0 | 313 | So each repair caused the next, and the relays spent 29 cores on repairs alone. |
| full speed | 0 | 385 | The replicas went through 27 terms in five minutes. |

This was worse than slow: once begun, it went on at a load that the machine could carry.

**Options.**

1. *Longer fixed timeouts.* Not built. A paused relay must be routed around in 500 ms, which leaves no room.
2. *One patience for the campus, raised by the leader when a suspect turns out to be alive.* Not built. It needs a new field
   in the survey, is lost with the leader, and helps neither sources nor elections.
3. *Each connection learns from its own delays.* Built (`base/patience.h`). It waits four times the slowest recent answer,
   and probes less often to match. That memory halves every 10 s. An answer that comes over 0.8 s late, and later than the
   present patience, teaches nothing: a relay that was really paused should be caught as quickly the next time. The election
   timer and a source's choice of relay use the same rule.

With it, on the same machine while other work used about a quarter of it (814c58e, one run of 15 s each):

| offered | final rounds/s | epochs | p99 to saved | elections |
| --- | --- | --- | --- | --- |
| 10 rounds/s | 10 | 0 | 328 ms | 0 |
| 40 rounds/s | 39.5 | 5 | 623 ms | 0 |
| full speed | 936 | 4 | 4.4 s | 0 |

That commit also has cheaper relays ([relay-cpu.md](relay-cpu.md)) and a cheaper leader ([scale.md](scale.md)), and we did
not measure the three apart.

**What did not show it.** 500 relays on two cores is the same crowding, but the old code made only 3 to 7 epochs there and the
new 0 to 5. The collapse needs a survey that is long, and so a campus that is large.

**The price.** For up to about 40 s after a slow answer, a real failure of that neighbour is noticed later: after 3 s at worst,
or 1.8 s for a leader. And a link learns only from its own delays, so its first long one still costs an epoch.

## A survey that took over 30 s

One survey of 5,000 relays on overloaded hosts did not finish in 30 s. We suspected a wait for a neighbour that is alive but will
never answer, and found none: 60,000 random runs of 12 nodes with stalls, one-way cuts and restarts all ended by themselves
(`tests/mesh/survey_test.cpp` keeps 2,000).

There is a way to be that slow. A peer whose reports stay late makes its link look congested, and each lower belief shrinks the
window and so lowers the next. Control then queues behind the pace, and nothing raised the belief until that queue was empty. Now a
backlog on a slow link counts as a measurement, which doubles the belief every 2 s. For a simulated link of 1000 Mbit/s, once the
peer has recovered:

| reports were late by about | pace, Mbit/s | survey behind 500 kB, before | now |
| --- | --- | --- | --- |
| 0.3 s | 1.9 | 2.3 s | 2.3 s |
| 0.6 s | 0.27 | 16 s | 7 s |
| 1 s | 0.12 | 38 s | 10 s |
| 2 s | 0.07 | 63 s | 12 s |

We have not shown that this is what happened in that run. Lateness that lasts still passes for a slow link.

## Two more causes, found on many machines

- **A host that stalls.** On 139 machines both needless repairs of `kestrel-x10` came from a parent that missed a child. A parent can do
  nothing for a failed child's readings: those who send to it notice by themselves. So a parent now waits a second. A paused or cut
  edge relay still costs its sensors 220 ms, since they move to another relay.
- **One lost packet.** With 0.1% loss an *idle* `kestrel` started about three epochs a second. A probe is a lone packet, which TCP
  resends only after 200 ms, and each survey sent thousands more. Under load the next round's packet reveals the loss, which is
  why the earlier run with loss had looked well. We saw it only because a mistake in a script left the campus idle. A probe is now
  repeated twice within its wait.

**A wrong guess of ours.** The parent's watch was not wholly redundant. With it slowed, two of five pauses of the busiest relay
took 581 and 991 ms, against a target of 500. An alarm travels up the control tree, and can be sent to the very relay that has failed,
by a node that sends it no data and so has not noticed. Such a node now probes its control parent when it passes an alarm on, and
the leader watches its own children as closely as before. A unit test shows that path; we kept no log of the two slow runs.

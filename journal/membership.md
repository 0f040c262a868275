# Five replicas, and changing their number

**The problem.** A deployment kept the count of replicas that it was made with, and five were refused. So no size saved with two replicas down, and the README's cure
for a power cut with one dead replica, four replicas, was closed to anyone who already ran three. No command moved the lead, and a distant replica that had won an election
kept it (157 ms a commit in place of 16, by the study of failures).

docs/dev/replication.md says how it works now.

## The count of vouchers is not enough for five

The issue and the review both said that only a constant made five unsafe: n - majority + 1 in place of 2. **That was wrong.** With three replicas the leader is always among
the vouchers, and with four any two majorities share two replicas. With five, neither holds:

1. B acknowledges an entry to the leader A, and comes back with an old disk. A's connection to it has not closed yet.
2. C, D and E vouch for B. None has the entry.
3. C gets the entry and acknowledges it. A counts A, B and C, and commits.
4. A and C fail. B, D and E elect a leader without it.

A vote is lost in the same way, which gives two leaders in one term. Both are scripted in `membership_test.cpp`, and both fail with the count alone. Random faults found the
loss too, in one of about 900 seeds.

| option | cost | chosen |
| --- | --- | --- |
| Every restart forces a new term | An election for each restart of a follower, and a candidate that is ahead of the vouchers still counts the lost vote | no |
| The leader must be among the vouchers | Nobody can vouch while there is no leader, and candidates are unknown | no |
| Each message lists the sender's view of every peer's incarnation | Incarnations must be ordered, which an old disk cannot do | no |
| Each message counts the connections that its sender has heard from. A change makes the leader probe, and count only those that answer. | One round trip without commits for each new connection, with four replicas or more | yes |

libraft never forgets a vote or an acknowledgment, so it could not count these majorities. It now knows of one peer, which stands for the rest of a majority, and Grove counts.
That also means that it never needs a new configuration.

## Where the membership lives

| option | what it needs | chosen |
| --- | --- | --- |
| A command in the log, and a field in each checkpoint | Every reader of logs and checkpoints must know it. A restarted replica must go by its peers' membership before it has their entries, so it would need a second place anyway. | no |
| In the campus | Known only once applied, which an empty or recovering replica cannot do | no |
| Named by an empty log entry, carried in every message, and stored beside the term | Five numbers in the file `state`. Logs, checkpoints and the converters are untouched. | yes |

Replicas join and leave only at the highest number. That gave the rule that makes old disks tractable: replicas 1 to 3 are members at every count, every majority and every set of vouchers
has one of them, and each step waits until all three have stored the one before. The price is that a change needs those three, and that a dead replica 2 cannot be removed, only replaced.

The wanted count is in the membership too. Kept only by the leader, it would be lost at an election, and a real deployment would need the command again after its bundles were installed.

A restore forgets the backup's membership, and takes the count of the installed bundles. A backup from before a change would otherwise wait for replicas that are gone, or ignore new ones.

The list of replicas that never lead could have been a field of the campus file. It is in the membership because an election must know it before any entry is applied.

## What the simulators found

The first random runs caught none of the subtle planted bugs in 200 seeds. Single faults seldom line up, so half of the seeds now add ambushes: a split, an old disk, and other splits.

| planted bug | random changes | scripted tests |
| --- | --- | --- |
| Two vouch for five | 1 of 10 batches of 100 seeds | caught |
| A lost vote or acknowledgment counts | 1 of 9 batches | caught |
| A recovering replica keeps its own membership | not in 900 seeds | caught |
| A change waits for nobody | within 100 seeds in two builds, and not in 200 in the last | caught |
| Two replicas leave in one step | not in 900 seeds. It needs two cuts within one tick. | none |

Three seeds were slow and not wrong, by 6 to 38 s. A candidate that has passed its pre-vote and then lost its majority began term after term. Each doubled everybody's timeout, and put off the
timers of the replicas that could have won. It now stays in its term until a majority has heard of that, and a request from a shorter log hastens the others even past the pre-vote.

Longer messages moved the draws of the locality simulator, and one seed showed an older fault. A child that had connected anew sent its backlog before its first mark, so its parent did not
put that aside, and a bystander waited 133 ms in place of 21. That is mended. While the probes above were also sent among three replicas, three other seeds failed: two with a bystander's wait, and one with a
refused partial under local surveys. They were not traced.

After a later merge, seed 123 met the known wait on a thin tree, for 7.3 s with no fault (branch `members-locality-123`). One round went aside on a link that stood full while the campus had room.
It got a sixteenth of that link, and all later verdicts of its source waited behind it. Giving the aside lane half of every such link at once (branch `members-aside-share`) left a longest wait of 4.6 s.
I set that aside, and hoped that the next merge would move the draws. It did not. What is aside now gets half of a full link only after it has waited for a second, and the seed's longest wait is 3.6 s.
**That is one seed's evidence,** and waits of seconds on such a campus remain.

Two seeds of `grove-sim`'s variants then failed by the simulator's own mistakes. In one, an edit's sensors began at round 1201, and the calm ending sent them round 245; it now waits for that round.
In the other, the auditor forbade what the manual promises: that on a campus that goes by the clock, a sensor that was ahead starts at the present again. It now demands there only that no round is complete or past.

## On real processes

One run on 12 cores of a busy machine: kestrel (24,000 sensors) at half of its bound, with every result checked. The pause is the longest time in which none of the first three replicas' logs grew, polled each millisecond.

| | pause | the command took |
| --- | --- | --- |
| no command | 29 and 33 ms | |
| `grove lead`, five times | 14 to 35 ms | 0.04 to 0.06 s |
| from three to five, twice | 22 and 27 ms | 1.0 and 0.6 s |
| from five to three, twice | 82 and 45 ms | 0.6 s |

There was no reset, no resend and no wrong result. The full portfolio was not measured, and its new leader has more to do (see elections.md).

`grove apply --replicas` was also killed at a random moment and repeated, for 25 changes each on paced and on kernel links. Every change ended well.

# Of two candidates whose pre-votes cross, one yields

**The problem.** In a large campus, 4 of 18 elections split the vote, and took 1.2 to 3.7 s in place of 0.1 to 0.5 s.

Followers that see the leader go stand 15 ms apart. The first guess was that this is less than one sync. That was wrong: a pre-vote needs
no sync, and slow syncs alone split nothing. The cause is a busy loop. Each follower sends its pre-vote before it reads the other's, each
grants the other's, and both begin the term with a vote for themselves.

**The rule.** A replica that grants a pre-vote to a rival with a longer log, or with an equal log and a lower number, ignores the grants for
its own. The rival's request always arrives before the rival's grant, because they share a connection. The rule only drops messages, so it
cannot harm safety, and the next candidacy starts afresh.

`NoVoteSplits` kills the leader 200 times for each row, in simulated time. A slow sync of the term takes 40 ms, and a busy loop reads nothing
for up to 50 ms at a time. This rule is the only change.

| | splits before | after | longest election before, ms | after | median before, ms | after |
| --- | --- | --- | --- | --- | --- | --- |
| slow syncs | 0 | 0 | 139 | 139 | 127 | 127 |
| busy loops | 9 | 0 | 771 | 771 | 277 | 268 |
| both | 9 | 0 | 2,526 | 844 | 351 | 342 |
| both, with four replicas | 5 | 0 | 1,202 | 777 | 396 | 396 |

The elections of 0.8 s that remain have no split, and were not traced. On real processes, none of the dozen elections of [elections.md](elections.md) used more than one term, which is too few to show the gain.

**Not built.** A wider gap between candidates would slow every election, and a busier loop would defeat it. A quick second try after a
split is needless while there are no splits.

# How much of replication to leave to libraft

## Problem

The log is the results store, so it is never compacted and may reach billions of entries. Reading the source of
libraft 0.22.1 showed what that, and old disks, would run into:

| in libraft | consequence |
| --- | --- |
| the start event takes an array of every entry, and the entry count is 32 bits | it cannot be shown the whole log |
| entries in flight are limited by count | no bound in bytes, with entries from 100 B to 1 MB |
| a follower's match index never falls, and a rejection at or below it is ignored | a follower back with an old disk is never refilled, and its lost acknowledgments still count |
| a follower that misses one timer tick goes back to probing | new entries then wait for a heartbeat |
| a follower refuses votes until its own timer has run out | an election waits for the slower of two timers |
| a refused pre-vote does not carry the voter's term | the better log with the lower term may never win |

These come from reading, not from runs. Using libraft's own replication was not built.

## Choice

libraft sees only the terms of the entries since the last checkpoint. It decides votes, log matching and commits.
Its outgoing appends are dropped, and `FollowerFeed` streams from disk under credit in bytes. libraft is told of an
acknowledgment only once the leader's own disk has that entry too, so it commits at once and none is left to go stale.
The price is that a commit always waits for the leader's disk, which applying the entry needs anyway.

## Elections

`replication_bench DIR 1000 5000 1`, three runs each, time from stopping the leader to a new one:

| rule | seconds |
| --- | --- |
| wait for 300 to 450 ms of silence (`on_link_lost` emptied) | 0.39, 0.36, 0.36 |
| also stand when the leader's connection closes, 15 ms apart by number | 0.03, 0.04, 0.03 |

Pre-vote makes the second harmless when only the connection failed. On kestrel at 40 rounds/s with paced links, in one
run, p99 to saved was 73 ms after the leader's kill, 414 ms after its pause, and 1,409 ms with all three killed for 1 s.

## The restart rule

As first stated it can deadlock: the best log reported may end in an entry that was never synced, and that its holder
then loses. So a replica that has no leader and is below its floor asks both peers again, which is as safe as
restarting. 13,500 seeds of `RandomFaults` passed. Each of these planted faults is caught by `tests/consensus`:

| planted | caught by |
| --- | --- |
| one answer is enough | four scenarios, and random seed 21 |
| no floor on votes | one scenario, and the random runs |
| acknowledgments go straight to libraft | one scenario; the random runs miss it |
| reads are confirmed by any report | one scenario, and random seed 0 |

## Figures

`replication_bench`, all three replicas on one 32-core machine and one virtual disk, shared with other work.

| entries | load average | commit p50 | p99 | empty replica catches up |
| --- | --- | --- | --- | --- |
| 100 B every 5 ms | 4 | 0.66 ms | 1.7 ms | |
| the same | 40 | 0.88 ms | 12.5 ms | |
| 60 kB every 1 ms | 4 | 0.80 ms | 3.7 ms | 900 MB in 3.5 s |
| the same | 40 | 2.1 ms | 14.3 ms | 900 MB in 4.5 s |
| 1 MB every 5 ms | 4 | 2.3 ms | 4.6 ms | 1 GB in 9.8 s |
| the same | 40 | 3.3 ms | 21.9 ms | not within 55 s |
| 100 B every 10 us | 40 | 2.0 ms | 28 ms | 2 million entries in 1.6 s |

No steady phase had an election. Catching up ran at 265 to 320 MB/s in all, so at a load of 200 MB/s little is left
over; what sets that rate was not profiled. An idle replica process takes 0.4 to 0.5% of a core.

The last row at first never caught up. A read from disk stopped at the edge of the cache, which had moved on by the
next poll, so the follower trailed by the size of the cache for ever. The simulated disk has no cache and could not
show it. The rows at load average 4 are from before that fix.

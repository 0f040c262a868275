# Seals that ride with their rows

## The problem

At one round a second, the portfolio's 12,000 relays took 8 cores and the replicas 1.2. A relay does almost nothing in a round, so its cost is its wake-ups: each
takes about 100 µs, because all of its caches are cold. The study showed with a lever that making seals twenty times rarer halved the work.

A lease's seal could not pass a late reading until the row that carried the reading had its verdict. So each second had two round trips: the row and its
ack, and then the seal and its answer. A lease with nothing to seal sent an enquiry every 3 s, at a time of its own.

## The options

| option | verdict |
| --- | --- |
| Send the seal with the *next* row. | Not built. It is the smallest change, but a logger of 1 s would become complete about 0.8 s later than before. |
| Put seals into partials, and let the ack answer them. | Not built. Seals name leases, so they cannot add up, and they would have to survive slices, refusals, inquiries and resends. It changes the log and its converter. Enquiries would still need answers. |
| Hold the seal in each relay until its rows leave, and then send it along the control tree. | Built first. Wake-ups fell by a third, and a trace showed why not more: a building with two uplinks often has its control parent on one and its data parent on the other. The ack and the answer then came down 20 ms apart, and woke every floor twice. |
| **The same, but over the rows' own links, with the answer coming back the same way.** | Chosen. The message records its way, so relays keep no routes for it. |

A seal that leaves with its rows must be allowed to pass their waves, or it would be the first option again. So it has a condition, that the log has the lease's rows before a
given round. The leader checks that against its ledger with all that is proposed, and then logs an ordinary supplement behind the rows. **The log's format and the ledger did not change.**

The ride is only an attempt. The old seal, which needs no condition, still follows the verdict, and is sent if the answer shows that the ride came to nothing. So no repair has to know about
rides. A source rides only when all its earlier rows are answered, so nothing changes at full speed.

## Each change's gain

A tenth of the portfolio, calm, for 14 s on 8 cores of a machine that other work kept full. Each figure is one run, and each pair was run in turn.

| | wake-ups a second: all sites' relays (floor, building) | cores: relays, replicas |
| --- | --- | --- |
| before | 4.9 | 0.77, 0.26 |
| rides along the control tree | 3.1 | 0.61, 0.20 |
| before, again | 5.0 (3.5, 10.7) | 0.76, 0.26 |
| rides over the rows' links, and a doze of 25 ms | 2.8 (2.15, 5.0) | 0.42, 0.15 |

The longer doze was not measured by itself. It affects only relays that wait for several inputs, which here are the buildings. With 5 ms, a building whose last floor came later
woke once more only to go back to sleep. It can delay an alarm by 20 ms more at such a relay, and only with long rounds, where silence takes over a second to notice.

At full size on an idle machine of 32 cores, with 12 s of warm-up and 20 s measured, which is too short for the loggers of a minute. All runs are shown, and all had `wrong` 0.

| | cores of relays | of replicas | saved: mean, ms | p99, ms | final: p50, s |
| --- | --- | --- | --- | --- | --- |
| before | 8.30, 7.85 | 1.26, 1.06 | 848, 814 | 2,458, 1,573 | 13.9, 13.8 |
| rides | 4.54, 4.75, 4.84 | 0.78, 0.79, 0.81 | 823, 844, 836 | 1,425, 1,655, 1,655 | 10.1, 10.2, 9.8 |
| rides, and each hold for a child 100 ms longer | 4.82 | 0.81 | 830 | 1,720 | 12.6 |
| rides, and those holds cut to a quarter | 4.97 | 0.83 | 833 | 1,966 | 12.3 |

In so short a run, the wait until final depends on when the slowest logger first flushes. It shows that finality is no later, and not how much sooner it is. By design it is one round trip sooner.
The levers are on the branch `seals-levers`.

## What failed, and wrong guesses

- **Holds.** I expected shorter holds to cut the p99, and the study expected longer ones to save work. Neither did, so holds are unchanged.
- **The p99 hardly moved.** The mean wait is 0.5 s for the next row, and about 0.3 s more for the herd. Seals used to travel after the herd, so taking them away did not shorten it.
  Single seconds with a mean of 0.9 to 1.4 s set the p99. The worst is the run's last second, in which all loggers flush at once and the leases close.
- **A planted bug for the leader's check.** With the check removed, the gateway's simulator lost a reading in only 2 of 3,000 seeds, because a rider seldom overtakes its rows. That is too few for a test
  that must always find it, so `leader_test.cpp` tests the check directly.
- **Merging seals.** I expected to need it. But a seal is some 40 bytes in a packet that goes anyway, and the cost was all in the wake-ups.

## An old bug that rides brought out

With rides, one test of a handover failed in about one run of six: the successor refused a reading of 3 s ago as late. A gateway that leaves ends an idle sensor's seat at its first open round.
The later rounds then looked full, so it sealed them, and the ledger starts a successor's seat past its predecessor's seal. The test had passed only because its handover came within a second of
the last seal, so that the lease ended before the next could go. With a pause of 1.3 s, the programs from before rides failed 20 runs of 20. Now a gateway that is leaving seals no round for being full,
and the test has the pause. Whether a gateway that gives up only *some* sensors can do the same to their successor was not tested.

## The roofline, and what is in the way

The floor is two wake-ups a second, one for the rows and one for the ack. A floor's relay has 2.15. A building has 5.0, since its floors' rows come at different times, and a spare uplink is probed every 4 s.
With two wake-ups everywhere, relays would take about three quarters of what they do now, which is about 3.5 cores. So that target needs cheaper wake-ups too.

A wake-up's profile is flat: no function has over 2%. The kernel takes 38%, Grove 33%, OpenSSL 14%, and the C and C++ libraries the rest. On a machine of its own, a relay takes 0.04% of a core,
and the cold caches are an effect of running 12,000 on one. These were not tried:

- A relay that waits over 375 ms for an ack probes its parent, and the herd at full size is nearly that long. A later probe with a shorter wait for its answer would notice failures as soon, with more false alarms.
- Each link asks the kernel for its round trip with three system calls every 10 s, where one would do.
- Samples of readings pass through an ordered map in each relay.
- Sites could send their waves at different times within the second, which would spread the herd. Prompt readings would wait longer, and series that cross sites would merge less.

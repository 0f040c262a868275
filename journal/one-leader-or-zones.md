# The leader at a million sensors, and at ten million

## Work for each sensor

Completeness walked all sensors every 100 ms, grace did so up to four times in each check, and each new binding lease once.

| option | outcome |
| --- | --- |
| Push every change of a seal into each series | Not built. The ledger moves seals in many places, and one that was missed would call a row complete too soon. |
| Ask once for each lease | Not built. Sensors with no lease, a later start or a namesake differ from the rest. |
| Ask once for each cohort: a run of ids that are alike | Built. A million sensors make about 13,000. They are cut anew in pages of 256 when a lease changes. |

`Completeness` knows only sources, seals and series. `Cohorts` is the part that knows today's leases. With the old walk beside it, 3,000 seeds of
`grove-sim` and 1,000 of `grove-sim-gateway` gave the same answer after every entry. The auditor now holds it against a reloaded ledger.

Completeness was 29 to 75% of the leader's thread. In the troubled load at full size, all three replicas now took 1.06 cores, of which about a sixth
was looking up leases. `Activity` still passes over all sensors once a second (6%), and so does the status when it is asked for.
Retired ids and provisional repeats are still looked at one by one.

## Memory

The cache of resolved covers kept up to 1,024 alive, at 36 bytes a series. It now keeps none. With 200,000 series at 1 round/s for 70 s, the largest replica went from
1,062 to 1,337 MB before, and from 1,078 to 1,183 MB with only this and the cohorts. The 8.9 GB of the review was not reproduced: our runs of
0.7.0 at higher rates kept resetting. With all changes, at 2 rounds/s, it stayed within 1,225 to 1,228 MB for the last 50 s of 100.

The largest relay rose from 210 to about 400 MB in that run's first minute, and then stayed. From the code, each link's coder keeps up to 64 covers with
30 MB of forecasts, so a core is bounded by its links. That was not confirmed with a heap profile, and no run was long.

## Ten times the target

| what | at a million sensors | at ten million | one leader's limit |
| --- | --- | --- | --- |
| records a second, doubled for late readings | 100,000 | 1,000,000 | 3 to 7 million |
| seals a second | 9,500 | 95,000 | not measured |
| the leader's thread, taken as half of the replicas' 1.06 cores | 0.5 cores | 5 | 1 |
| a replica's memory | 1.3 GB | 13 GB | the machine's |
| sensor ids | 1 million | 10 million | 4.2 million |
| an epoch on the leader's loop | 0.1 s | 1 s | the 1 s before an election |
| epochs, with an outage every 10 s for each million | 2% of the thread | 200% | 100% |
| from an election until the rate is back | 20 s, on a busy machine | 200 s or more | |
| first leases for all gateways, which is quadratic | 35 s | an hour | |

Records would fit. Nearly everything else would not, and epochs grow with the square. Each row could be mended, but an election would still stop ten
million sensors. So one leader serves the target, and ten times that should be ten zones. A series by building lies in one zone, and a front
adds ten exact sums for any that does not.

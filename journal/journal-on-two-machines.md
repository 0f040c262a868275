# The gateway's journal on two machines

## The problem

A gateway's machine that dies takes acknowledged readings with it: 30,100 in one scripted run. Of 341 files in `bugs/`, 130 come from four decisions
of the gateway's design. The proposed successor was primary and backup, with the collector proposing and activating rosters. Its toy model left out
disks that go back, restores and edits. [docs/dev/journal.md](../docs/dev/journal.md) has the rules that were built. This is how they came about.

## Rosters

| option | result |
| --- | --- |
| The collector watches hosts, proposes a primary and a backup, and activates that after a copy. | Not built. It needs heartbeats from 10,000 hosts. Intake stops while a day's journal is copied, 400 s for 512 MB at 10 Mbit/s. A site whose uplink fails between promise and activation stops for the whole outage. A restarted primary in an outage needs a second mechanism, to pull from its backup. |
| Joint rosters, with members that are joining, full or leaving. | On paper only. When every member must sync, the marks decide nothing. |
| A roster is a set. Members choose the primary among themselves, and the keeper is a register in which the first request wins. | Built. The keeper has no clock, and is 50 lines. A restart, a handover and a failover are one mechanism. |

Spares follow all the time, so the usual failover copies nothing. A member that must catch up for long is dropped and does so as a spare.

### What the exhaustive check found

I had argued the rules to be right before writing the model. It found two losses that I had not seen, both with three members and one old disk.

1. B promises its own term 3 and sends C its first message. B's disk goes back, it follows A's term 2 again, and a record commits with C's earlier answer.
   C then reads B's message and drops the record. Fix: a member follows a term only once. It took 13 million states, and 17 steps.
2. C compares copies with B, which is empty. B then catches up from A, A's disk is lost, and C compares with A. C is the furthest and has nothing.
   Fix: only answers given since the last member connected count.

It also confirmed one that I had seen: a follower must drop nothing before a round trip. All three are planted faults now, among 15 for rosters and 10 for seats.

Three planted faults were at first not caught. Two needed more terms than the search could afford, until any current member was allowed to change the roster.
That is also what exposed the second loss. The third needed another sensor to hold its series back.

| limits | states |
| --- | --- |
| 3 changes of roster, 2 terms, 2 records | 11.2 million |
| 2 changes, 2 terms, 2 records, an old disk | 22.9 million |
| 1 change, 3 terms, 2 records, an old disk | 42.0 million |
| 1 change, 2 terms, 2 records, a restart and an old disk | 14.2 million |
| 1 change, 2 terms, 1 record, an old disk and a restore | 7.7 million |
| 1 change, 2 terms, 1 record, 2 restores | 5.1 million |

The limits are small, and founding and forgetting are only in the simulator.

### What real processes found

The simulator had passed 30,000 seeds when a non-author put the journal on real processes. Single faults paused intake for 2.0 to 2.4 s after a kill, 5.2 to 6.1 s after a freeze,
a cut or a power cut, and under 0.5 s after a restart, in 20 runs of each. Storms of 498 faults lost none of 68,603 records. But the simulator's disks were fast, roomy and never rotted.

| finding | change |
| --- | --- |
| An only member returned with an old disk, and served before its spare had redialled. The spare deleted 190 acknowledged records. | It waits up to 6 s for all hosts, and a follower sets such records aside. |
| Under full load a spare lost ground for ever. | An only member writes at half the speed of a spare that is behind. It joined after 9 and 13 s. |
| With syncs of 0.3 s a failover took 10.0 s. With 0.9 s it took 10.8 s, and the roster then flapped. | One sync for a promise instead of two, and 6 s to join: 8.2 s and 15.1 s, with no flapping. The second misses the target, since two rosters pass in turn. |
| Full disks crashed every start. | A reserve, and promises that are written in place. |
| One flipped bit in the promises set all records aside. | Two slots. |
| An old record had rotted unseen, and its host was then the only member. | Scrubbing makes it rarer. Two damaged copies are still not pieced together. |
| A member that dies around a restore stalls the site. | None: the other cannot know that it did not go on alone. |

### A survivor that has restarted waits

After a power cut that one of two machines does not survive, the other cannot tell its disk from an old one whose partner is only away. Going on could lose
acknowledged readings, so it waits for the partner or a person. The collector's replicas make the same choice. Two ways out were considered.

- Evidence from the file system, such as inodes. It tells a copied folder, but not a disk image, so it would trade a wait for a rare wrong answer.
- A new journal for rounds that the old roster cannot have accepted, while the old rounds wait. It is safe, and needs seats that end without their journal. Not built.

An only copy waits for any answer of the keeper after a restart, as 0.7.0 does after 10 s away. My first version waited for a *sure* answer. After a restore the keeper
waits for that very host, and most seeds of the simulator with that order stalled.

## Seats and restores

The proposal had a restore drop the gateways' incomplete rounds, for journals to replay. That cannot be done: partials merge gateways with direct sources,
and a journal may have forgotten what the backup holds. It is also needless. Rows and seats are decided once, in the journal, so all that the collector knows are facts, and a restore
merely forgets some. Only offers come from the collector, and a journal takes none older than its last.

The price is that a restore must have the newest campus. A unit test showed that my first offer after a restore closed the seats of edits that the collector lacked, so it now only asks.

## What the second copy costs

`journal_rate` on an idle 32-core machine, three runs of 1 s: the median commits a second, and the range of the cost. Both copies shared one disk, whose syncs
then take turns, so 50% is about the least that this set-up can show. No text is parsed, which in a gateway would dilute the cost. The target is 30% of a gateway's rate, and is not shown.

| writers | bytes | plain file | one copy | two copies | cost |
| --- | --- | --- | --- | --- | --- |
| 1 | 100 | 4,350 | 3,583 | 1,825 | 47 to 51% |
| 1 | 5,000 | 3,213 | 2,879 | 1,183 | 52 to 64% |
| 1 | 100,000 | 2,327 | 2,469 | 1,008 | 58 to 59% |
| 16 | 100 | 63,136 | 45,632 | 22,176 | 51 to 55% |
| 16 | 5,000 | 46,896 | 29,216 | 11,760 | 54 to 61% |
| 16 | 100,000 | 8,848 | 5,904 | 2,151 | 64 to 71% |

Nothing is tuned. The primary reads each record back and encrypts it before its own sync, and files grow at each sync instead of being allocated ahead.

## What the switch still needs

1. The fold: cells, rows, holds and inputs' notes as records, with a snapshot record to forget up to. `tests/sim_journal/plain_gateway.cpp` is the pattern: one fold of all
   that is written decides, and only what is committed leaves. `RowStore`, `FilledCells` and the wave ladder can stay.
2. A role for gateways' certificates, listeners, and `hosts` in the campus. `Journal` takes any role. A lab's standbys must find each other, and every host's list must have all others.
3. `RosterRequest`, `SeatOffer` and `SeatTable` on the wire and in the log, and `RosterKeeper` and `SeatBook` in the checkpoint. An answer must be no older than its request.
   A calm request changes only `Roster::committed`, which should ride with deliveries instead of filling the log.
4. A new `SensorId` whenever a sensor changes its gateway, and an edit for a gateway that the campus does not name. A restore cannot wait for a journal that no campus knows.
5. Retirement. `give_up_all_but` exists, but an old copy may lack cells that the log has, so its seats must end and be placed anew. A retirement must survive a restore, as an edit does.
   A restore should also say when a journal has forgotten rows that the backup lacks.
6. A sole gateway's quick restart in an outage, which 0.7.0 rides out, needs evidence that its disk is fresh.
7. The contract judges timed readings. Held values and untimed messages must join it, and the audit must call it.
8. The new gateway must send `TroubleNews` every 3 s, carry the notes of `UnansweredWrites`, end its doubt of the clocks with the replicas', and mark a RabbitMQ queue by other means than a ping.
   The new ledger should index by segment, since granting leases is quadratic, and use `Completeness`. Cells must be written once before the [blocks](blocks.md) can be used.

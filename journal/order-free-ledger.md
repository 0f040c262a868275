# A ledger that takes partials in any order

**Problem.** The [in-order ledger](in-order-ledger.md) made a partial wait at the leader for every earlier round of all its sensors. A
hole on one tree so held up merged partials on the others, and cumulative acks queued behind them. That tied bystanders to any failure.

| design | built | for | against |
| --- | --- | --- | --- |
| one frontier for each sensor, shared in cohorts | 0.2.0, up to 7fd75f0 | A round costs the same for any number of sensors. | The above. [local-repair.md](local-repair.md) has its figures. |
| a frontier for each lane of blocks | no | Still only numbers. | Lanes belong to trees, so a new plan needs a drain, and a returning source cannot send its present first. |
| a set of rounds for each sensor | as the model in `frontiers_test` | Plain. | A partial costs a step for each sensor: 24,000 at 13,000 rounds a second. |
| a set of rounds for each lease | cfc0ce2 | A partial costs a step for each lease, and a set is nearly always one range. | A partial must hold all started sensors of each lease that it touches, which relays do anyway. |

The last was chosen. A cover is resolved into leases once and cached. Acks became sets of partial numbers.

**Holes.** A lease can now end with holes. At first they stayed empty, and its successor started past them. `grove bench --faults`
then found rounds with 722 readings counted and 800 accounted for: the successor heard `already_reported` for rounds that nobody had reported.
The simulator had missed it, since its own record of leases had been given the same rule. A successor of the same sensors now fills
the holes, and is told which rounds past them are taken. Where sensors differ in their holes, or the new lease is binding, they count as skipped.

**Old logs.** Format 1 refused a partial that was out of order, so its entries are replayed by that rule. Otherwise an old log would gain readings.

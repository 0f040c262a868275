# One frontier for each sensor, and acks that retrace the path

[order-free-ledger.md](order-free-ledger.md) replaced this in 0.3.0.

**Problem.** The starting design let a round take any partial that is disjoint from what it holds, and sent verdicts down
as sensor sets. With several trees, rounds arrive out of order, so the state is a set for every open round, verdicts are a
staircase of sets, and a resend must avoid exactly the rounds that got through. On a 100 kbit/s link, 2% for control is
250 bytes a second, and one subtree's set is often more than that.

**Options.** These were weighed on paper. Only the last was built, so the others have no figures.

1. *A set for each run of rounds, verdicts as a step function over sensor ids, filtered down a control tree.* It needs
   each relay to know its children's sensors, and a second stream of revocations so that a fenced source does not read
   its successor's progress as its own.
2. *Only the lowest frontier goes down.* Nearly free, but one cut-off building delays everybody's verdicts.
3. *Take each sensor's rounds strictly in order, and ack partials hop by hop.* The ledger is one number for each sensor,
   disjointness is an equality, and a resend starts at one round. An ack is a count, so it needs no set and is about the
   very bytes that were sent. The leader must reorder, and a partial can wait for another tree.

Fencing follows the same idea. Stamps need every home relay to know every fence. A cover instead carries the sum of its
sensors' incarnations: they only rise, so the sum matches the ledger's only if none is stale.

Since the ledger holds no sums, accepted partials simply stay in the log, and open rounds need no spill file. That removed
the second limit of credit (so many rounds past the last final one): the disk is the limit.

**Measured.** The first run on 500 real processes reached 99.2% of the bound on `kestrel` and 116 to 136% on the three
thin campuses. Steady control on a link is 336 bytes a second in the simulator, at 500 and at 20,000 relays ([scale.md](scale.md)).

**What went wrong.**

- Acks are cumulative, so one for old rounds can queue behind a partial that is held for far newer ones, whose siblings in
  turn wait for that ack. Only the hold's deadline broke the circle, every 6 s (simulator seed 1213). An input that is a
  window behind what is held is now not waited for.
- An ack for round r stands for all before it. That is false if the lease lapsed and resumed behind the source's back, so
  resuming takes a new incarnation.
- A source with a long gap ahead must drain before it jumps, and each such source held its siblings up in turn. It now
  sends a mark first. A gap still costs about one trip to the log and back.

**Cost that remains.** The check is linear in the sensors of a cover, so the leader's work for a round is not flat as the
campus grows. Frontiers kept by lease would cut it about 50 times, and would still be linear.

**Baseline.** Commit 6eb52e5, tagged `baseline`, is the first that does the whole job with `grove bench` in it.

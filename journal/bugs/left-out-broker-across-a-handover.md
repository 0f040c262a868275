# A left-out broker's copies counted twice after a handover

**Found by** a model that tested the fix of `broker-left-out`. The release before it did the same.

**How it showed.** A was bridged to B. A gateway with only A counted an untimed reading, and handed over to one with both. B's copy counted in another round.

**Cause.** A successor's notes are its predecessor's, which say nothing of B. So B's backlog passed for one that nobody had seen.

**Fix.** The backlog of a broker that the predecessor did not read is of possible copies.

**Cost.** Its untimed readings are refused, bridged or not.

**Left.** If neither side of the handover reads B, nothing is known of it when it is added again. To carry absent sessions' notes through handovers was not tried, for lack of time.
`test_a_broker_that_is_left_out_on_both_sides_of_a_handover_counts_nothing_twice` is expected to fail.

**Test.** `test_a_broker_that_the_predecessor_left_out_counts_nothing_twice`

**Later.** Part of what this entry leaves open could be decided after all. See `../copies-and-doubts.md`.

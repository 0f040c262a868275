# A move to a new segment closed the rounds before an early reading

- **Found by** a seed of `grove-sim-gateway`, and then shown on real processes.
- **Showed as** a moved sensor's timely readings refused as late, until the clock reached the last row of its former lease.
- **Cause.** A gateway reopened a moved sensor's rounds only in a lease that had a predecessor in its own segment.
- **Fix.** It does so in any lease, and the ledger starts that lease's seal at the edit.
- **Simulator.** The roll copied the rule for such seals. The auditor now takes a gateway's first seal from its grant, bounds it, and holds finality to it.
- **Test.** `test_they_stay_open_in_a_new_segment`, which failed before.

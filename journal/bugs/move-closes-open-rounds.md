# A move between segments closed the sensor's open rounds

- **Found by** two models that tested the core and the connectors.
- **Showed as** 30 of 30 timely readings from before the edit refused as `late`. With `hold_s`, final rounds kept the older value. The new segment
  was new, empty, or sealed early because its sensors were punctual.
- **Cause.** The new lease had its own segment's seal, and the moved sensor could not go below it. Between the two leases nothing kept those rounds open.
- **Fix.** The new lease's seal goes back to that of the sensor's former lease. Its other sensors keep their starts, and
  [their rows stay complete](new-lease-reopens-complete-rows.md). The gateway seals nothing early until it has the new id, and the ledger waits up to 10 s for that.
- **Cost.** If a gateway's sensor moves to a segment that nobody serves, rounds become final up to 10 s later, once.
- **Left.** If the move empties the old segment and the new lease takes over 10 s, only another lease's seal keeps those rounds open.
- **Tests.** `test_moved_rounds.py`, whose six cases failed before. The auditor allows the wait and the lower seal, and demands that a successor keeps its predecessor's rounds open.

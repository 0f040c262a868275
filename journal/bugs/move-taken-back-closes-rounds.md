# A gateway that got its segments back closed their rounds

- **Found by** a model that tested the fix of [a moved gateway's early end](moved-gateway-ends-without-standby.md).
- **Showed as** timely readings refused as `late`, and holds that ended, when a move or a dismissal was undone while the gateway waited for its successor.
- **Cause.** A lease that had begun to leave without an heir could never get one, so it said goodbye to nobody.
- **Fix.** Such a lease gets an heir if its sensors are wanted again. An heir lets the gateway acknowledge readings, which is safe only if no goodbye is on its way.
  So the spool records that none has been sent, and that is revoked on disk before one is. A gateway that ends revokes it for all its leases at once.
- **Cost.** One more sync before such a goodbye.
- **Tests.** `test_moves_taken_back.py`, both of which failed before.

# Modbus busy register refuses block

**Found by** a model that tested the connectors.

**How it showed.** Three readable registers were refused at every poll.

**Cause.** A busy request was never halved.

**Fix.** It is after 20 s of refusals. **Wrong guess:** halving at once, which splits a device that is only briefly busy.

**Test.** `ModbusPoller.ARegisterThatIsAlwaysBusySparesItsNeighbours`

# A Modbus device that died within a poll stayed held

**Found by** a model that tested the connectors.

**How it showed.** The sensors of its first request counted in 7 more rounds.

**Cause.** The death had the very time of those values, so it counted only from its arrival.

**Fix.** A death comes just after the newest value.

**Cost.** None.

**Test.** `ModbusTimes.ADeathWithinAPollComesJustAfterItsValues`.

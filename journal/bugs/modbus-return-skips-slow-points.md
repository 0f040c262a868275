# Points that are seldom polled stayed missing after their device returned

**Found by** a model that tested the connectors.

**How it showed.** After 12 s of silence, a point with polls of 15 minutes was missing until its next one.

**Cause.** The death ended its hold, and the return made nothing due.

**Fix.** A return makes every poll due.

**Cost.** None.

**Test.** `ModbusTimes.EveryPointIsPolledAtItsDevicesReturn`.

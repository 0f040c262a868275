# Joining Modbus requests skipped polls

**Found by** a model that tested the connectors.

**How it showed.** At a device that limits a request's length, 30 of 40 sensors missed their second and fourth poll, and old values were held meanwhile.

**Cause.** Pieces were joined when only the first had had its turn, and got its next time.

**Fix.** They are joined once all have had theirs. On a bus that is never idle, the joined request is due a round after the last.

**Cost.** None.

**Test.** `ModbusTimes.JoiningRequestsCostsNoPoll`.

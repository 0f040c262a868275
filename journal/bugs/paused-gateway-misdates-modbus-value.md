# A paused gateway counted a Modbus answer in the round in which it woke

**Found by** a model that tested the connectors.

**How it showed.** A device answered in round 13 while the gateway was paused for 15 s. The value became final in round 27.

**Cause.** A value is dated by when its answer is read, and waiting bytes were read before the overdue timer ran.

**Fix.** An answer that is read over half a second past the line's deadline is dropped, and the request is made again. It does not count as a slow answer either.

**Cost.** One more request. A pause within the timeout still looks like a slow bus.

**Test.** `ModbusLine.AnAnswerThatHasWaitedForAStalledGatewayIsNotTaken`

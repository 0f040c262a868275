# A gateway that stopped during a handover ended the holds that it inherited

**Found by** the gateway simulator, as seed 411577 of 567d5a8 with the fixes of three other seeds, and traced by a model.

**How it showed.** A held value from a broker was missing from the rounds between a handover and its sensor's next value.

**Cause.** A gateway that is told to stop no longer wants the segments that it has only asked for. A grant that came all the same looked like a lease whose
sensors had moved to another gateway, and such holds end.

**Fix.** A gateway that has withdrawn its requests ends none of them.

**Test.** `HeldAdmissionTest.AGrantThatComesAsTheGatewayStopsKeepsItsHolds`

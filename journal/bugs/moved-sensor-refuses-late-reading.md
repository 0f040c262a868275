# A moved sensor's late readings counted nowhere

**Found by** a model that tested the gateway.

**How it showed.** 8 of 8 were `unknown_sensor` at the old gateway, and `late` at the new.

**Cause.** The table had only present sensors, and the old seat ended after its last reading, not at the edit.

**Fix.** The table keeps departed sensors for readings from before the edit, and the seat reaches the edit. **Cost:** none.

**Test.** `ALateValueOfARemovedSensorCounts`

# A retired gateway won the roll call against its successor

**Found by** the gateway simulator, as seed 117951 of cb2e956, and traced by a model.

**How it showed.** After a restore the successor stood by, and a reading that it had acknowledged was in no result.

**Cause.** The backup had neither gateway's lease, and both had been away. Such gateways are heard after 20 s, and whichever asked first then won.

**Fix.** The roll call remembers the leases that gateways have asked to go on from. One whose sensors are in a later one waits for the end of the roll call.
The checkpoint has that list.

**Test.** `RestoreTest.OfTwoGatewaysThatWereAwayTheLaterHolderGoesFirst`

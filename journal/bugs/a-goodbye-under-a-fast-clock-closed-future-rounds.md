# A goodbye under a clock that was far ahead closed future rounds

**Found by** the gateway simulator, as seed 2168 of 70e83b3, and traced by a model.

**How it showed.** After a gateway had stopped for good, its successor refused timely readings as `late`.

**Cause.** The collector's time is old when it arrives, so the gateway's clock may add up to a second to it. One that was an hour ahead always added that
second, and a goodbye seals all that was sent.

**Fix.** A clock that is more than 10 s ahead adds nothing.

**Test.** `SealerTest.AWrongClockOfTheGatewaySealsAndSendsNothingEarly`

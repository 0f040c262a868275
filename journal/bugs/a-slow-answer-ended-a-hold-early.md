# A slow answer of the collector ended a hold early

**Found by** the gateway simulator, as seed 100341 of cb2e956, and traced by a model.

**How it showed.** On a full link, a held value was missing from 4 s of final rounds before its device's death.

**Cause.** A death without a time takes effect as it arrives, but no later than the collector's time, in case the gateway's clock is ahead. That time
came from the last answer in any segment, which had taken seconds.

**Fix.** The limit is the freshest time of the last 30 to 60 s, unless that is over 30 s later. If every answer in that time is slow, the hold still ends
early by the least delay.

**Test.** `HoldKeeperTest.ADeathTakesEffectAsItArrivesThoughTheCollectorsAnswersAreSlow`

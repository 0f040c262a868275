# A late reading was read by the newest campus

**Found by** a model that tested the gateway.

**How it showed.** After an edit, a late 41.37 was final as 41.50 or 5.21. After a metric's renaming, late readings were refused.

**Cause.** Inputs turned each value into steps of the newest metric, and the admission converted those to the seat's.

**Fix.** Inputs read such a value by each former metric too, and the admission takes its seat's. See [the decision](../readings-by-their-own-round.md).
**Cost:** readings from before an edit take the parser's slow path.

**Test.** `ALateValueIsReadByTheScaleAndUnitOfItsRound`, `ALateValueIsJudgedByTheRangeOfItsRound`, `ALateValueCountsUnderTheMetricOfItsRound`

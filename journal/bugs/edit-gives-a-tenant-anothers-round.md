# An edit gave a tenant another's rounds

**Found by** models that tested tenants' tokens.

**How it showed.** If a change of hands also added a sensor, the new tenant read the former's reading of that round. With the tag in `group_by`,
the former tenant read all rounds until the gateway had followed.

**Cause.** An edit with a new id began in the present round, whatever else it changed. And a token read all rows of its own group.

**Fix.** An edit that changes a sensor's tags begins in the next round, and its added sensors start at once by themselves. A group's rounds are hidden while
it counts a sensor that is another's. **Cost:** neither token reads those rounds of that series. The rows keep the old group, since the gateway has acknowledged them under it.

**Test.** `PresentTest.AnAddedSensorStartsAtOnceButTheOthersNewTagsDoNot`, `test_a_gateway_that_lags_an_edit_counts_nothing_for_the_former_tenant`,
`test_an_added_sensor_counts_at_once`

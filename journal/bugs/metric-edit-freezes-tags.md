# An edit of a metric froze a sensor's tags

**Found by** a model that tested the store and its queries.

**How it showed.** `--hours` and `--tag` ignored new tags for the rounds before an edit of the bands.

**Cause.** That edit gives the sensor a new id, and only the id in service took later tags.

**Fix.** Queries follow a retired id to the one that replaced it in the same segment and group. To copy the tags in the campus would have changed what
gateways poll under the old id. **Cost:** none.

**Test.** `test_a_new_tag_holds_for_the_rounds_of_an_earlier_metric`

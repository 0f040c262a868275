# An edit of a tag hid that a series was mixed

**Found by** a model that tested the store and its queries.

**How it showed.** After Y's room was retagged X, the earlier day gave X both rooms' readings.

**Cause.** Only retired ids showed that a series had mixed a tag's values.

**Fix.** The [former values](../tags-through-time.md) show it too, and those rounds stay refused. **Cost:** after a wrong value of one sensor is
corrected, earlier rounds stay refused for that tag.

**Test.** `test_a_tag_stays_refused_where_it_differed_in_a_series`

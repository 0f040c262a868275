# An edit of group_by hid history

**Found by** a model that tested files and clients.

**How it showed.** After a tag joined `group_by`, queries by it lost the earlier rounds.

**Cause.** Only tags outside the present `group_by` were looked up for a series.

**Fix.** Series that have ended are looked up too. Where one mixed a tag's values, a filter on that tag is refused for its rounds, and a grouping puts it in a group with no value.

**Test.** `test_a_tag_that_joins_group_by_keeps_its_history`

# A retired series blocked local times

**Found by** a model that tested the store and its queries.

**How it showed.** After one edit added bands and a `time_zone` tag, `--time-zone local` failed for good.

**Cause.** As for [the frozen tags](metric-edit-freezes-tags.md).

**Fix.** The same. **Cost:** none.

**Test.** `test_local_time_works_after_one_edit_has_added_bands_and_zones`

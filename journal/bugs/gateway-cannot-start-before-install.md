# A gateway could not start between an edit and its install

**Found by** a model that tested the operator's tools.

**How it showed.** An edit added a segment that matched a gateway's pattern. After a restart it exited, for want of that segment's key.

**Cause.** It starts with the campus that it last fetched, and only a running gateway put up with a missing folder.

**Fix.** If its campus is newer than its bundle, it logs the missing folder and tries again, as when it runs. **Cost:** none.

**Test.** `test_a_gateway_starts_before_it_has_the_key_of_a_new_segment`

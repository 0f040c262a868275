# A rotation stranded the spool of an emptied segment

**Found by** a model that tested the operator's tools.

**How it showed.** 17 of 52 acknowledged readings were never delivered, and finality stopped.

**Cause.** A gateway's bundle had only the keys of segments with sensors.

**Fix.** A bundle keeps a segment that was emptied until the campus removes it.

**Left.** A segment that has moved to another gateway. Its former machine gets no new key, since shutting that machine out may be the rotation's purpose. The readings stay in its spool, and copying the segment's folder there is needed to deliver them.
`grove rotate` could refuse meanwhile, but the collector does not know whose lease it holds, and refusing for every absent gateway would block an urgent rotation.

**Test.** `test_a_gateway_gets_the_new_key_of_a_segment_that_was_emptied`. `test_a_rotation_strands_no_spool_of_a_segment_that_has_moved` is expected to fail.

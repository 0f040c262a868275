# A handover blocked a thin link

**Found by** a model that tested histories of requests.

**How it showed.** Another gateway behind the same link of 0.1 Mbit/s got no verdict for 21 s.

**Cause.** A goodbye goes ahead of other data, and its proofs of retries were sized by the segment's own link.

**Fix.** They are sized by the thinnest link on the way. The newest that fit go, where it was all or none.

**Cost.** Behind a thin link, a retry of an older reading is `refused:duplicate` at the successor. The reading counts once either way.

**Test.** `test_a_handover_sends_a_thin_link_only_the_newest_proofs`

# A stream of complete rows could not resume past retention

**Found by** a model that tested the store and its queries.

**How it showed.** It got 410 for its own id.

**Cause.** The start was checked before the stream could pass over dropped rounds with its hint.

**Fix.** An id of such a stream is not checked. **Cost:** none.

**Test.** `test_complete_rows_resume_after_their_site_was_away_for_longer_than_the_retention`

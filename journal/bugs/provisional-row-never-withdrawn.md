# A provisional row was never withdrawn

**Found by** a model that tested held values.

**How it showed.** After a late bad value, a stream's last word on some rounds was a repeat that no query had.

**Cause.** Empty open rounds are not listed, nor are final ones over 100 after a reading.

**Fix.** A stream notes its provisional rounds, also in its position, and sends empty provisional rows for those that are no longer listed. Its final rows thus stay those of a query. A position has only 8 ranges, and at first each resume sent empty rows for all the gaps between sparse rounds.
So it also has a log index, and only rounds that have changed since are withdrawn. **Cost:** those gaps still come after a restore, or if the replica has forgotten that index.

**Test.** `test_a_stream_withdraws_the_repeats_that_a_late_bad_value_ends`, `test_a_resumed_stream_withdraws_what_ended_while_it_was_away`

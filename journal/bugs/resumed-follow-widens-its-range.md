# A resumed stream widened its range

**Found by** a model that tested the store and its queries.

**How it showed.** `--last 5s --window all --follow` ended with 15 rounds after its replica was killed.

**Cause.** A stream that follows did not say where its window ends, so the next replica chose anew.

**Fix.** It opens with the event `to`, as the other streams do. **Cost:** none.

**Test.** `test_a_stream_of_one_window_first_says_where_that_ends`

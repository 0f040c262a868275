# A stopped stream called readings duplicates

**Found by** a model, as a tester.

**How it showed.** After an edit, `grove send -` refused the first reading of each round as `retired`, and the others as `duplicate`.

**Cause.** A stopped lane answers at once, and so closed its row at the first reading.

**Fix.** It leaves the round open, so the feed gives its own reason for each.

**Test.** `test_a_stream_that_an_edit_has_stopped_calls_nothing_a_duplicate`

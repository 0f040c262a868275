# An emptied segment refused its late readings

**Found by** a model that tested edits.

**How it showed.** An edit took the last sensor out of one of a gateway's segments. A reading from before the edit got 400.

**Cause.** A lease closed once no wanted sensor had an open round in it. And the table of names kept departed sensors only for segments that still had others.

**Fix.** A retired id keeps its lease open until its rounds are sealed, and the table keeps the departed sensors of all the gateway's segments.

**Cost.** The segment can be removed only after the lateness.

**Still open.** A gateway with no sensor left answers 503. It counts as a standby, which stops its inputs, and mergers rely on that to pass a broker's queue on. Serving for one more lateness was not tried.

**Test.** `test_a_late_reading_counts_after_its_segment_is_emptied`, and the expected failure `test_a_late_reading_counts_after_its_gateway_is_emptied`

# An emptied segment refuses its late readings

**Found by** a model that tested edits.

**How it showed.** An edit took the last sensor out of one of a gateway's segments. A reading from before the edit got 400.

**Cause.** A lease closed once no wanted sensor had an open round in it. And the table of names kept departed sensors only for segments that still had others.

**Open. One fix was built and undone.** A retired id kept its lease open until its rounds were sealed, and the table kept the departed sensors of all the gateway's segments.
Its tests passed, and so did the simulator's 2,000 seeds in CI. But of the seeds from 300001 to 400000, six then lost an acknowledged reading and one had a wrong value, against one loss before it.
Undoing the lease's part made three of the seven pass, and the table's part three more. Their stories were not traced. A refusal is the lesser fault.

A gateway with no sensor left answers 503. It counts as a standby, which stops its inputs, and mergers rely on that to pass a broker's queue on. Serving for one more lateness was not tried.

**Test.** `test_a_late_reading_counts_after_its_segment_is_emptied` and `test_a_late_reading_counts_after_its_gateway_is_emptied` are expected to fail.

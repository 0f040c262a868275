# A pandas time was read as UTC

**Found by** a model that tested the clients.

**How it showed.** In New York, a reading heard `saved` and became final 5 hours early.

**Cause.** pandas overrides `timestamp()`, and takes a time with no zone for UTC.

**Fix.** The client calls the method of `datetime`.

**Test.** `test_a_pandas_time_is_local_like_any_other`

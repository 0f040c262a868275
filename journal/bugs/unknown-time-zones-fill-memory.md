# Unknown time zones filled the memory

**Found by** a model that tested limits and permissions.

**How it showed.** Each refused `time_zone` stayed in the replica.

**Cause.** Abseil caches failed loads for ever.

**Fix.** It is asked only for short names that have a file in the zone database.

**Cost.** One `stat` for each look-up.

**Test.** `test_unknown_time_zones_are_not_kept`.

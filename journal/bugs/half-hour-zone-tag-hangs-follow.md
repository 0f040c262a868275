# A zone of half hours in a tag made `--hours` fail

**Found by** a model that tested the store and its queries.

**How it showed.** With `minute_retention_s`, a query with no start got 410 for rounds that it had not asked for.

**Cause.** The oldest usable round was chosen by the query's zone alone.

**Fix.** It goes by the zones of all chosen series. **Cost:** such a query selects its series twice.

**Test.** `test_local_hours_of_a_half_hour_zone_start_at_what_is_kept`

# `/metrics` covered less than a minute

**Found by** a model that tested the store and its queries.

**How it showed.** With rounds of 40 s the window was 40 s, so scrapes missed a third of the readings.

**Cause.** The minute was rounded down, and cut to the single rounds that were kept.

**Fix.** It is rounded up, and reaches into the kept minutes. **Cost:** none.

**Test.** `test_metrics_cover_at_least_a_minute`

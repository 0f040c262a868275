# A past period lacked a removed group

**Found by** a model that tested the page and the status in Chromium.

**How it showed.** The mean of the campus included a building that had no row.

**Cause.** Rows came from /v1/ages, which lists the groups of today.

**Fix.** Rows come from the totals of the period, and from the ages only if it holds the present.

**Test.** `test_a_past_period_has_the_groups_of_its_time` in tests/e2e/test_web_truth.py.

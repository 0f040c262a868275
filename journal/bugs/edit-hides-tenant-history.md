# An edit of a metric changed a tenant's figures

**Found by** a model that tested tokens and guards.

**How it showed.** A final count of 20 became 10, with no error.

**Cause.** Once a series had no sensor in service, one former stranger hid all of it.

**Fix.** Only the stranger's rounds are hidden: see [tags through time](../tags-through-time.md). A query that needs them is [refused](leaving-room-hides-tenants-others.md).

**Test.** `test_a_tenants_figures_stay_through_a_stranger_and_a_new_metric`

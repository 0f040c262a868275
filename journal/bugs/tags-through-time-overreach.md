# Four faults of the tags through time

**Found by** a model that tested the fix for tenants.

**How it showed.** A mended typo refused a tag for all earlier rounds. A floor that a tenant had left could refuse their queries, name the next
tenant's sensor, and hold up their complete rows. A new tenant saw the former one's last samples.

**Cause.** Only the end of a difference was kept. And a series that is visible for some rounds was judged as if it were for all.

**Fix.** A difference refuses just its rounds and values. A former series that is split drops out of the query, hidden rounds count as complete, and a
sample goes by its round. **Cost:** none.

**Test.** `test_a_mended_tag_is_refused_only_for_its_rounds_and_values`, `test_a_floor_that_a_tenant_has_left_is_no_more_their_concern`,
`test_a_new_tenant_sees_no_sample_of_the_former_and_holds_up_none_of_their_rows`

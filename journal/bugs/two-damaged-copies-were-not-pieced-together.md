# Two damaged copies were not pieced together

- **Found by** a model that tested gateways and deployments.
- **Showed as** a site that waited for good, in a review and then in a test.
- **Cause.** Each copy ended at its damage, and only a current primary fed another host.
- **Fix.** The shorter member asks the other for the next records, and then takes its own from `damaged-N`.
- **Cost.** None. Damage to the same record or to neighbouring ones is still not mended.
- **Test.** `test_two_copies_that_are_damaged_in_different_records_are_pieced_together`, `Mending`.

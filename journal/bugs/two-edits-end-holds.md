# Two edits in a row end held values

- **Found by** a model that tested the core, against the fix of `held_value_dropped_by_metric_edit`.
- **Showed as** a hold of 900 s that ended at the edits, with no verdict.
- **Cause.** The gateway looked for the past of a sensor's latest former id, which never had a lease if the gateway skipped a version.
- **Fix.** It takes the latest former id whose past it knows. The new id's start still shows whether one in between has sent anything.
- **Test.** `test_a_value_is_held_through_two_edits_in_a_row`, which failed before.

# `grove send` refused a gateway's undelivered readings

**Found by** a model that tested the clients.

**How it showed.** Rows of the sensor `=AHU1-BT1`, or of the unit `-`, were refused.

**Cause.** `undelivered.csv` has an apostrophe before what a spreadsheet would run, and `grove send` did not take it off.

**Fix.** It does, so files that are already written can be sent too.

**Test.** `test_names_and_units_that_look_like_formulas_are_read_back`

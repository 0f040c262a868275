# An edit that gave a sensor a new id misread its earlier rows

**Found by** a model that tested edits.

**How it showed.** One edit changed a sensor's scale from 2 to 5, and its tenant, segment or spelling. `grove send` then saved a 10 from before it as 50.

**Cause.** Former settings were recorded only where they changed under one id.

**Fix.** A new id also records the calibration of the id that it replaces, and a metric's new definition the error codes, if the metric's name and unit stay.
The first fix also took the id of a sensor that an earlier edit had removed, so a new meter's first reading went by the removed one's scale. Such ids are passed over.

Then a row from before that removal went by the new meter's calibration, since nothing had the time of the removal. Now an edit that removes sensors records the calibration of one,
which dates all that its version retired: an entry for each would double a large removal's size for a year. A name that returns with another calibration or unit gets the removed sensor's until that time.
A removal by 0.8.0 has no time, like all of that release's edits.

**Test.** `tests/e2e/test_former_settings_of_new_ids.py`.

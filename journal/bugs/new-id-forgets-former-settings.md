# An edit that gave a sensor a new id misread its earlier rows

**Found by** a model that tested edits.

**How it showed.** One edit changed a sensor's scale from 2 to 5, and its tenant, segment or spelling. `grove send` then saved a 10 from before it as 50.

**Cause.** Former settings were recorded only where they changed under one id.

**Fix.** A new id also records the calibration of the id that it replaces, and a metric's new definition the error codes, if the metric's name and unit stay.

**Test.** `tests/e2e/test_former_settings_of_new_ids.py`.

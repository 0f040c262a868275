# An edit that gave a sensor a new id misread its earlier rows

**Found by** a model that tested edits.

**How it showed.** One edit changed a sensor's scale from 2 to 5, and its tenant, segment or spelling. `grove send` then saved a 10 from before it as 50.

**Cause.** Former settings were recorded only where they changed under one id.

**Fix.** A new id also records the calibration of the id that it replaces, and a metric's new definition the error codes, if the metric's name and unit stay.
The first fix also took the id of a sensor that an earlier edit had removed, so a new meter's first reading went by the removed one's scale. Such ids are passed over.

**Left.** A row from before that removal goes by the new meter's calibration. `test_a_removed_sensors_row_keeps_its_calibration_when_its_name_returns` is expected to fail.

**Test.** `tests/e2e/test_former_settings_of_new_ids.py`.

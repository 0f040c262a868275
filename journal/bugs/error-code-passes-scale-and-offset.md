# An error code passed a mapping's scale and a sensor's offset

**Found by** a model that tested the inputs.

**How it showed.** 65535 was saved as 65.535 kW.

**Cause.** With a calibration and a factor, only the scaled number was compared with the codes.

**Fix.** A code that is out of range is always compared with the number as sent.

**Test.** `test_a_code_and_a_unit_in_a_name_hold_on_every_path`

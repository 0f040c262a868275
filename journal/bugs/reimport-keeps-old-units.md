# Importing again kept two old units

**Found by** a model that tested the clients.

**How it showed.** A `modbus_scale` that was corrected from `1 mW` to `1 MW` stayed. A sensor kept `degF` once its row gained limits and said `degC`.

**Cause.** Every tag's value got its earlier spelling. A row with limits said nothing of its sensor, and so took nothing back.

**Fix.** `modbus_` tags are never respelt. For its sensor, the row with limits counts as a blank, which takes back a unit that an import gave.

**Test.** `test_a_new_import_tells_megawatts_from_milliwatts`, `test_a_row_that_gains_limits_takes_back_its_unit`

# A unit in a sensor's name was ignored by Modbus and aliases

**Found by** a model that tested the inputs.

**How it showed.** 68 from `supply_degF` was saved as 68 °C.

**Cause.** Modbus never looked at the name, and an alias had only the units of its own spelling.

**Fix.** Both use the sensor's name where nothing else states a unit.

**Cost.** A Modbus point whose name has another unit than its metric, and whose `modbus_scale` has none, is refused: the factor may or may not convert it.

**Test.** `test_a_code_and_a_unit_in_a_name_hold_on_every_path`

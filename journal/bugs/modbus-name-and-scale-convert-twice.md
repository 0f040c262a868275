# A unit in a name and a sensor's scale converted a value twice

**Found by** a model that tested the fix of `unit-in-name-ignored`.

**How it showed.** A polled `main_kW` with `"scale": 1000`, in a metric of W, saved 5 kW as 5,000,000 W.

**Cause.** That fix doubted the name's unit only beside a `modbus_scale`.

**Fix.** A sensor's own `scale` or `offset` raises the same doubt, for Modbus and for an alias with no unit, and the value is refused.

**Cost.** Such a sensor must declare its `unit`. Under its own name in a message, the name's unit and the scale both apply, as they always have.

**Test.** `test_a_code_and_a_unit_in_a_name_hold_on_every_path`

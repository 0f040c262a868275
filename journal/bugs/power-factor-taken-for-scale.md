# A power factor was taken for a scale

**Found by** a model that tested the clients.

**How it showed.** A Tasmota plug counted only while its load was off, so its mean was 0 W. `AHU1_SF`, `room_sf`, `windScale` and Home Assistant's attribute `multiplier` refused values too. 0.7.0 read all of them.

**Cause.** Every key that ended in a word for a factor reached every value whose name held its subject, under any mapping.

**Fix.** A ready mapping looks for no factors, except that of The Things Network, whose fields are a user's. A lone `factor` of at most 1 beside a power and a voltage or a current is a power factor, which also covers renamed topics and files. `SF` and `scale` reach longer names only after a quantity or a unit, or in SunSpec's form.

**Cost.** A true scale of at most 1 under the key `factor`, in a message with a power and a voltage, is only logged as an unused field, as in 0.7.0.

**Test.** `Hints.APowerFactorScalesNothing` and the two after it, in `tests/inputs/hints_test.cpp`.

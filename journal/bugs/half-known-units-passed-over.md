# Units and quantities that were half known were passed over

**Found by** a model that tested the clients.

**How it showed.** `Energy kWh/day` and `ENERGY_MWH` counted 1,000 times too low, and `relative_humidity_ratio` 100 times. A `Read Type` in kW counted as kWh, and a humidity under `Type` and `Value` as a temperature.

**Cause.** What was no exact spelling was no evidence at all. The check of quantities took only the key `value` in lower case, and only words.

**Fix.** Each is now a doubt, which stops or refuses with its place. A unit of power or energy names its quantity.

**Cost.** Such inputs need a declared `unit`.

**Test.** `Hints.AUnitThatIsOnlyHalfKnownIsNotPassedOver` and `Hints.AStatedQuantityIsNeverPassedOver`.

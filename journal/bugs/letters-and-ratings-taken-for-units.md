# Letters and ratings were taken for units

**Found by** a model that tested the clients.

**How it showed.** `Zone C` and `temperature_zone_c` were converted from Celsius, and `solar_5_kw` was multiplied by 1,000. The A of `Mains_A (kWhs)` hid the unit in its brackets. The name `kwh_meter_power` refused a stated W.

**Cause.** A title's last word counted as a statement, and a letter was sure if a quantity came anywhere before it. Only words inside a name were tested for being a rating.

**Fix.** Titles and names share `may_be_label_or_rating`. Such a word is in doubt: it stops the file or refuses the value unless it is the metric's unit or something states one. A stated unit overrules a name of another quantity.

**Cost.** `temp_supply_f` and `meter_1_kwh` were converted, and now need the sensor's `unit` if their metric has another.

**Test.** `tests/inputs/hints_test.cpp`.

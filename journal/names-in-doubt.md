# Names and units in doubt

**Problem.** Eleven made-up inputs and three scripts gave wrong sums, silent drops or needless refusals. Each was mended by a rule for its kind.

| kind | rule | not chosen |
| --- | --- | --- |
| An element `1` spoke for `floor1`. | Names match by whole dotted parts, and a sensor of that name comes first. | |
| `light_klx` counted as lx. | A known unit behind any prefix is in doubt. | More units in the table alone. `power_gw` would then be converted from gigawatts, and the next prefix would still be missed. |
| `PressureIn` counted as hPa. | A height at the end of a name is in doubt for a pressure of like size. | Doubting it for every pressure, which refuses the inlet `pressure_in` in bar. |
| `state="off",value=0` counted as 0 °C. | The number counts only for a metric from 0 to 1, or as the word would. | |
| An attribute was dropped with 204. | A mapping passes over no field that has a sensor's name in silence. | Reading attributes. A thermostat's `temperature` is its setpoint, and would count for the entity. |
| A place in a list held another quantity. | The check of `type` applies to every key that says nothing itself. | |

What failed:

- Reading "in kWh" in `find_unit` made "in °F" one word of a remark, and three tests of remarks failed. The search for words now leaves the preposition out.
- My first search for `state` walked the whole line for each field. A test with a long line found that.

A second pass tried 1,200 made-up inputs on 0.9.0 and on these rules:

- `PressurehPa` and `EnergykWh` were read as Pa and Wh, since a capital started a word. A unit that is run together with a known quantity now comes first. `RackW` stays in watts.
- Letters such as `torr`, `scfm` and `hrs` counted in the metric's unit. They are in a list of their own and not in the table of units, where `therm` would have refused a thermostat's temperature.
  `hp` and `atm` are left out, since in a building they mostly mean a heat pump and the atmosphere.
- The first rule for prefixes refused `energy_hws` and `temp_mf`, and the first for lists refused a valve's `position` beside `"type": "flow control valve"`.
- Still not seen: a prefix on a unit that Grove does not know, as in `ec_mS` for a metric in uS/cm.

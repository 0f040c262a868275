# Units and factors in doubt were passed over

**Found by** a model that tested devices. All came with the change that made names mere hints.

| how it showed | cause | fix |
| --- | --- | --- |
| 68 under `Inverter 1 kW` was 68 W for the sensor `roof_watts`, or under `Unit: W`. | A title in doubt yielded to anything sure. | The file stops. |
| `{"temp1_f":68,"temp1_c":20,"units":"C"}` gave 68 °C. | Any stated unit overruled a name in doubt. | Only the value's own does. A shared one leaves it in doubt. |
| `{"tmpcab":412,"tmp_sf":-1}` and `{"DCW_1":25000,"DCW_SF":-1}` counted unscaled. | `SF` reached longer names only in SunSpec's spelling. | No fan or area is -1, so a plain factor reaches them all. So does any for a numbered name. |
| `{"power":500,"voltage":2301,"factor":0.1}` counted unscaled. | It passed for a power factor. | It may be either, so it is refused, unless an apparent or a reactive power is there too. |
| `{"value":68,"unit":"W","type":"kWh meter"}` was refused. | The type passed for the quantity. | A kind of meter yields to a unit that fits. |

**Cost.** With no ready mapping, a meter that sends only power, voltage and `factor` is refused while that is exactly 0.1, 0.01 or -1.

**Test.** `tests/inputs/hints_test.cpp`

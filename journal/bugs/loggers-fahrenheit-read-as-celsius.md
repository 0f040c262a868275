# A logger's Fahrenheit was read as Celsius

**Found by** a model that tried made-up exports.

**How it showed.** `AirTF_Avg` of 68 was saved as 68 °C.

**Cause.** `TF` is one word, and no unit.

**Fix.** `TF` and `TC` that are joined to a word state a scale: surely after air, soil or water, and doubtfully after another word if a statistic follows. Zigbee2MQTT's `temperature_unit` with no `linkquality`, recorded with this fault, was already refused, which `parsers_test.cpp` shows.

**Test.** `test_a_loggers_fahrenheit_is_not_read_as_celsius`, `PayloadUnits.ALoggersTemperatureHasItsScaleInItsName`

# A line's humidity counted as a temperature

**Found by** a model that tested the connectors.

**How it showed.** `humidity,sensor=hall value=45` got 204 and counted as 45 °C, and the true `temperature,sensor=hall` line was a duplicate.

**Cause.** Tags and fields could say that a `value` was of another quantity, but the measurement was searched only for units.

**Fix.** A `value` is `refused:unknown_sensor` if its measurement ends in a quantity that its sensor's metric plainly is not. Only the last word counts,
since measurements are also named after machines, such as `power_meter`.

**Cost.** A site that files voltages under the measurement `power` needs a tag such as `type=voltage`, or a mapping with `"unit": []`.

**Left.** Quantities are known by English words. Filter other measurements with a mapping's `ignore`.

**Test.** `Payloads.AMeasurementOfAnotherQuantityIsNoReading`

# A copy of a BACnet error took a value's unit away

**Found by** a model, as a tester.

**How it showed.** On a network that repeats datagrams, about 1 reading in 2,000 counted 68 °F as 68 °C.

**Cause.** The error of a ReadProperty names no property. An old "unknown property" for the reliability fitted a request for the units or the flags.

**Fix.** The reader asks again, and believes three such errors in a row. If the device has given the property before, values are refused for 48 polls first.
**Cost:** two more requests for each absent property, once in a session.

**Test.** `ACopyOfAnErrorHidesNoUnitAndNoFault`, `test_a_stray_error_for_the_units_makes_no_fahrenheit_count_as_celsius`

# A second rebirth took back the repeats of the first

**Found by** a model, as a tester.

**How it showed.** After two rebirths and a restart, the final rounds between them lacked the sensor.

**Cause.** A birth [notes earlier faults again](birth-forgets-bad-value.md). The burial before the first birth had the very time of its value, and now cut that.

**Fix.** They are noted with no power to cut, which they have had already.

**Test.** `ARebirthTakesBackNoRepeatOfTheBirthBefore`

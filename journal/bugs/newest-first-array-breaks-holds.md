# An array with the newest value first broke holds

**Found by** a model that tested the inputs.

**How it showed.** An old error ended the newest value's hold, and an old value outlived the newest error.

**Cause.** Only HTTP requests had their ends ordered by time.

**Fix.** So has each MQTT array.

**Left.** Between messages, arrival decides: an older stamp may be that of a clock that went back. The manual says so.

**Test.** `test_an_array_with_the_newest_value_first_is_held_by_its_times`

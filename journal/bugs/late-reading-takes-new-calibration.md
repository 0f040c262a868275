# A late reading took a newer calibration and newer error codes

**Found by** a model that tested the fix for late readings.

**How it showed.** After an edit set `scale` to 2, a logger's 21 from before it counted as 42.

**Cause.** Both settings change in place, and the campus kept neither the old value nor a time.

**Fix.** The campus keeps each overwritten value for a year, with the time of its edit, and a gateway reads a timed value by those of its time.
`grove apply` takes [the collector's time](slow-operator-clock-backdates-calibration.md). A new id inherits them, which a tester found missing.

| option | verdict |
| --- | --- |
| A new id for the sensor | Not built. It would end running senders, which follow such edits now, and error codes would need a new series. |
| A note in the gateway's journal | Not built. A gateway that was stopped sees neither the versions between nor their times. |
| A new field in the campus | Not built. Released senders refuse bytes past its end. |
| Entries among the campus's `addresses` | Chosen. Senders of 0.7.0 and 0.8.0 still sent from such a directory. |

**Two cases that look alike.** An edit may follow a change of the device, or correct a campus that was wrong all along. A gateway takes the first view, as it
does for a metric. `grove send` reads a file by its directory's campus, since its own messages tell a person to declare a unit and send again.

**Cost.** A corrected unit does not make a gateway take a reading from before the correction.

**Test.** `test_a_late_reading_keeps_the_settings_of_its_time`, `FormerSettings.*`

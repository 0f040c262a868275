# An added sensor dropped out of `expected` after a restore

**Found by** the gateway's simulator, as seed 2004000868 of 31656c66.

**Cause.** A restore undid the edit that had added a sensor, and the edit came back with a later date. The sensor was expected for its old seat, and again from the new date, but not in between.
The rule that bridges that gap applied only to a sensor with several ids. No count or sum was wrong.

**Fix.** It applies to every sensor.

**Test.** `StandIns.AnAddedSensorStaysExpectedUntilThenToo`

# A late flush took a leaving lease up to 16 s past the clock

**Found by** a model that tested the core.

**How it showed.** A logger flushed 100 s, and its gateway was restarted with fewer `--sensors`. The gateway that took the others refused 115 of 180 live readings.

**Cause.** Late readings wait in waves, in rows ahead of the clock. A lease with an heir sends its rows at once. Only the heir can reopen their rounds.

**Fix.** A lease that leaves to an heir sends its late readings as supplements, as one with retired ids did. Any other waits for the clock.

**Cost.** Those readings take more bytes. After a flush of 200,000 behind 1 Mbit/s, a change of lease takes about 8 s, where it took 4.

**Test.** `test_a_sensor_that_its_gateway_leaves_counts_at_once_at_another`, which failed before.

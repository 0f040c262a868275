# Rows in batches were saved an hour late

**Found by** a model that tested the clients.

**How it showed.** With each quarter of an hour listed sensor by sensor, 105 of 120 readings of the repeated hour's first showing went to its second.

**Cause.** Any row over 10 minutes behind another sensor's meant that the clocks had gone back, for all rows after it.

**Fix.** A sensor's own step back decides. The others tell only for a sensor that has none, only if no row of the file lies over 10 minutes out of order,
and only past the disorder that the file shows. Otherwise, or if a sensor steps back twice, its rows of the hour are `refused:bad_time`.

**Test.** The exports in batches in `test_send_repeated_hour.py`.

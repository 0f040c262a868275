# A move between running gateways counts untimed readings twice (open)

**Found by** a model that tested the fix of `moved-sensor-counts-from-other-queue`.

**How it showed.** Two gateways had one filter. Over six moves, with no fault, 11 to 16 of about 1,070 readings were in two final rounds, and 52 to 60 in none.

**Cause.** By reading: each gateway judges a message by the campus that it has when it reads it. The receiver parks or takes what the giver has counted.

**Fix.** None yet, and none was run. The plan is for the receiver to refuse a moved sensor's untimed readings until it has the lease and the broker has answered a ping sent after that. It would also refuse them for as long as the giver is away. Timestamps avoid the fault, and so do filters that do not overlap.

**Test.** `test_an_untimed_reading_counts_once_as_its_sensor_moves_between_running_gateways`, expected to fail.

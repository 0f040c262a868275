# A moved sensor's readings counted again from another gateway's queue

**Found by** a model that tested the inputs.

**How it showed.** Two gateways had one filter. One was down while it got a sensor, and then counted the untimed readings that the other had counted.

**Cause.** A backlog was read by the present table of sensors.

**Fix.** A session notes the campus version and its segments whenever it has no backlog. In a backlog, an untimed value of a sensor that has been elsewhere since then is a possible copy.

**Cost.** Such values from after the move are refused too, and end their holds.

**Test.** `test_a_moved_sensors_reading_counts_from_one_queue`

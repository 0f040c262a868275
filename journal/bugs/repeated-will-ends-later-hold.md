# A repeated will ended a later hold

**Found by** the gateways' simulator, when a burst came again after a crash.

**How it showed.** After a will, a timed value, and both again, the living sensor was not held.

**Cause.** The second will ended the hold, and the second value was a retry.

**Fix.** A will that may be a copy suspends a live hold, and the same value behind it resumes it.

**Tried.** Letting any value after a will resume the hold. A bridge's retained copy, or Zigbee2MQTT's cached state, would then revive a dead device. So the hold must have been live before the repeated will, and a retained value counts only in a redelivery.

**Left.** A device that dies once, returns and resends only its last timed reading stays out until its next value: those are the bytes of a cache that outlives the device.

**Test.** `test_a_will_and_a_timed_value_that_come_twice_leave_it_held`, `test_a_retained_copy_after_a_second_will_revives_no_device`

**Later.** Part of what this entry leaves open could be decided after all. See `../copies-and-doubts.md`.

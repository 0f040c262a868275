# Will json with more

**Found by** a model that tested the connectors.

**How it showed.** After `{"state": "offline", "reason": "lwt"}` on a device's `status` topic, its value was still held.

**Cause.** A status was only judged beside a value, and availability only as a whole payload.

**Fix.** A JSON message that gives no reading, and says at its top level that its device is offline, ends the device's holds.
**Cost:** as with a plain `offline`, that includes all sensors whose names begin with the device's.

**Test.** `test_a_device_that_says_it_is_offline_is_not_held`

# A second edit of a moved sensor stalled its whole new segment

**Found by** a model that tested the core.

**How it showed.** A sensor moved away from a stopped gateway, and then an edit changed its tag. The other gateway answered 204 for its own sensors and delivered nothing.

**Cause.** The collector names blocked sensors by the ids of its newest campus. The gateway still had the earlier one, missed its id in the list, and asked for
the sensor. That request waits for the stopped gateway, and an heir's request cannot be changed.

**Fix.** An answer from a campus that is newer than the gateway's frees no sensor.

**Cost.** A moved sensor stays parked until the gateway has read the newest campus.

**Test.** `HeldAdmissionTest.ANewerCampusOfTheCollectorFreesNoMovedSensor`

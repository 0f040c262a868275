# A bad status with no value ended no hold

**Found by** a model that tested clients.

**How it showed.** Sensors sent only `quality="bad"` or the like, and their last value stayed in 96 of 96 final readings.

**Cause.** A status was read only for the values beside it.

**Fix.** It is also read for each held sensor of the device that the message leaves out, as if its value were there. **Cost:** such messages are read twice.

The first version also ended holds at a heartbeat's unknown status, and at a sibling's bad value. A model found both, and neither counts now.

**Test.** `ABadStatusWithNoValueEndsAHold`

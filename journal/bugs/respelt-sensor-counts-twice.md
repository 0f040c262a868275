# A respelt sensor counted twice

**Found by** a model that tested edits.

**How it showed.** An edit changed `lobby` to `Lobby`, or brought a removed sensor back with its accent in another Unicode form.
The same export was then saved again in the same round, and passed a stopped gateway's lease.

**Cause.** A sensor's ids were tied together by the bytes of their names, while `grove send` and `grove import` ignore letter
case, Unicode form, and spaces against underscores.

**Fix.** An edit ties a new name to the last departed sensor that is spelt alike, the closest spelling first. The tie is stored
in the campus as a *lasting name*. To derive it in the ledger would have changed how old logs replay.

**Cost.** A campus with a respelt sensor has format 4, which programs before 0.6.0 refuse. A sensor that an earlier release
respelt stays two.

**Test.** `test_respelt_sensors.py`, of which 7 of 8 cases failed before, and `Edit.ARespeltSensorKeepsItsLastingName`.

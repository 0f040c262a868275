# An old lease stopped finality after a restore

**Found by** a model that tested histories of requests.

**How it showed.** No round became final.

**Cause.** A claim replaced only leases that shared a sensor with it.

**Fix.** It passes since [restores begin a new history](../restores.md).

**Test.** `RestoreTest.AnOldLeaseEndsThoughItSharesNoSensorWithTheNewOne`

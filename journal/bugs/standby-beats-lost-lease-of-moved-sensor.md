# A standby beat the lost lease of a moved sensor

**Found by** the gateway simulator, seed 602.

**How it showed.** A sensor moved to another segment after the backup, and its gateway crashed around the restore. A standby got the
sensor when the roll call ended, and four acknowledged readings went to `undelivered.csv`.

**Cause.** A restarted gateway with readings is heard 10 s before standbys. But its claim waited for the old segment's restored lease, and
the request that ends that one was heard only with the standbys'.

**Fix.** Both requests have the same head start.

**Test.** `RestoreTest.WhoeverHasReadingsOfAMovedSensorGoesBeforeAStandbyToo`

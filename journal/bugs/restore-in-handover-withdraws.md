# A goodbye crossed a restore

**Found by** a model that tested histories of requests.

**How it showed.** Final rows had a count of 0 and a sum of 10.

**Cause.** The goodbye counted before its gateway had compared its spool with the log.

**Fix.** It passes since [restores begin a new history](../restores.md).

**Test.** `RestoreTest.NeitherASkipNorAGoodbyeCountsBeforeItsGatewayHasCompared`

# A retired gateway returned after a restore

**Found by** a model that tested histories of requests.

**How it showed.** It served, was fenced, and four acknowledged readings were lost.

**Cause.** The restored log had its lease, and did not wait for its successor.

**Fix.** It passes since [restores begin a new history](../restores.md).

**Test.** `RestoreTest.AGatewayThatWasAwayWaitsForTheOneThatWasServing`

# An override in a handover dropped a bequest

**Found by** a model that tested the core.

**How it showed.** The standby got nothing for a segment that had said its goodbye, so two holds ended.

**Cause.** The leaving gateway told the new history that its lease was over. The ledger then forgot all standbys that had asked before the middle of the roll call, which was still to come.

**Fix.** If the log has that gateway's last goodbye, its standbys stay until the roll call ends.

**Test.** `RestoreTest.ABequestWaitsForItsStandbyThoughItsGatewayTellsOfItAgain`

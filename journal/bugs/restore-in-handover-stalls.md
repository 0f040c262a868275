# Both gateways stood by after a restore

**Found by** a model that tested histories of requests.

**How it showed.** Nobody served again.

**Cause.** A standby had no proof that the restored lease had ended.

**Fix.** It passes since [restores begin a new history](../restores.md).

**Test.** `RestoreTest.AClaimReplacesOnlyALeaseFromTheBackupThatItsPedigreeOutlives`

# After a restore, retiring one gateway lost another's readings

**Found by** a model that tested the operator's tools.

**How it showed.** `grove apply` came 45 s after the retirement that it had demanded. 51 of 101 readings that got 204 behind a new relay were in no result.

**Cause.** Any retirement ended the wait for the edit that the backup lacked.

**Fix.** Only an edit ends it. Entries before format 5 keep their meaning.

**Cost.** An operator who has lost the newer campus must apply some edit before rounds become final.

**Test.** `RestoreTest.ARetirementEndsNoWaitForAnEdit`

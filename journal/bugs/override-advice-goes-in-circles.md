# The advice to override went in circles

**Found by** a model that tested the fix for cut logs.

**How it showed.** With several cut logs, the overridden replica said that its peers did not answer, and advised the same override again.

**Cause.** Each of its surveys ended at once and forgot its answers.

**Fix.** Its status goes by the latest answer of each peer that is connected. **Cost:** none.

**Test.** `FailingDisks.LogsThatWereCutWaitForTheOperator`

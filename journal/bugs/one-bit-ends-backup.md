# One bit made a backup useless

**Found by** a model that tested the operator's tools.

**How it showed.** A bit flipped in a backup's oldest log entry, and `grove restore` refused all of it.

**Cause.** The copy of a log checked every entry, also those that the blocks and a checkpoint cover.

**Fix.** At damage, the copy is cut at the newest checkpoint that the blocks have reached, and checked again. **Cost:** none.

**Test.** `DamagedLog.IsCopiedPastDamageThatTheBlocksHaveMadeNeedless`

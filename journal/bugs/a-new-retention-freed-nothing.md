# A new retention freed nothing

**Found by** a model, as a tester.

**How it showed.** Blocks kept 3.7 of 4.2 MB after all their rounds were dropped.

**Cause.** Only whole partitions were freed, and those cut for no retention end years ahead.

**Fix.** A block of such a partition goes with its last slot. Doing so for all blocks was tried, and made replicas' files depend on timing.

**Cost.** None.

**Test.** `Store.ANewRetentionFreesTheBlocksThatWereCutForNone`

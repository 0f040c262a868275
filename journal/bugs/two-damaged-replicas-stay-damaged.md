# Two damaged replicas did not mend each other

**Found by** a model that read the store.

**How it showed.** In a unit test, two replicas with different damaged blocks and differently cut files both stayed damaged.

**Cause.** A taker could fetch a block of the same name, or all of the giver's blocks. The second would have lost a sound block.

**Fix.** A block has what some log entries add to some slots. `Taker::mend_part` widens the damaged block's scope until it cuts through no block of either replica, and exchanges just that part.
It does so only if both have flushed those entries, their cells span the same slots, and the giver's retention has not reached them.

**Left.** If both damaged blocks fall in that one part, it counts as damaged on both, and needs the third replica.

**Test.** `TakerOfFlushed.IsMendedByAGiverWithOtherFilesAndOtherDamage`, `MendsAnyBlockRightOrNotAtAllFromADamagedGiver`

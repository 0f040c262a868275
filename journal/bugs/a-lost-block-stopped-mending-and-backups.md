# A lost block stopped mending and backups

**Found by** a model, as a tester.

**How it showed.** With one block damaged everywhere, a replica did not mend a second, and no backup could be made.

**Cause.** Both gave up at the first block of which they found no sound copy.

**Fix.** Both carry such a block along, unless it would replace a sound one. `grove backup` then still fails, and names it.

**Cost.** None.

**Test.** `TakerOfFlushed.MendsOtherBlocksBesideOneThatIsLostEverywhere`, `Copy.GoesOnBesideABlockThatIsLost`

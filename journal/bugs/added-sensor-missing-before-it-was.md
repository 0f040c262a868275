# A sensor was missing before it was added

**Found by** a model that checked a record of requests against the promises.

**How it showed.** Rounds from before an edit had all their readings, and `/missing` said `unnamed: 1`.

**Cause.** Late readings travel with a later row. Every sensor of that row was taken for a possible sender, even one added since.

**Fix.** Only sensors that had been added by the round in question are.

**Test.** `OpenRounds.AWaveDoesNotMakeASensorMissingBeforeItWasAdded`

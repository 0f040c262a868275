# A complete window changed when it became final

**Found by** a model that tested the store and its queries.

**How it showed.** A complete row had `expected` 1, and 5 once it was final.

**Cause.** A provisional window was cut at the newest reading, but called complete by its whole length.

**Fix.** A window that a series has closed is not cut, and one that is cut is never complete. **Cost:** none.

**Test.** `OpenRounds.ACompleteWindowMissesItsRoundsAfterTheNewestReading`

# Copy with age counts twice

**Found by** a model that tested the connectors.

**How it showed.** One reading counted at each reconnection of a bridge.

**Cause.** Any time but the arrival passed for a timestamp.

**Fix.** A possible copy counts only if it states a time.

**Test.** `PayloadCopies.AnAgeIsNoTimestamp`

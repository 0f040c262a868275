# A dead source fenced its successor

**Found by** a model that tested the relays.

**How it showed.** A frozen relay woke with the Hello of a source that had died, and the successor's readings were refused as fenced.

**Cause.** As for [the old goodbye](stale-goodbye-ends-restarted-sender.md).

**Fix.** The same challenge. **Cost:** the same.

**Test.** `TakeoverTest.ASourceThatWasLastHeardBeforeTheHoldersGrantFencesNobody`

# A damaged end of the spool passed for a torn write

**Found by** a model that tested the gateway.

**How it showed.** 38 of 100 acknowledged readings were dropped with no word.

**Cause.** Any tail without a whole record counted as torn.

**Fix.** `spool.synced` gets the length after each sync and before the answer. A file that is shorter, or missing, stops the gateway. The mark is synced only before a rewrite, so after a power cut it may lag, and damage beyond it is then dropped with a warning. **Cost:** a small write for each sync, and one more sync for each rewrite.

**Test.** `SpoolTest.RefusesAFileThatHasLostItsSyncedEnd`, `RefusesDamageToAnySyncedByte`

# A flipped bit in the index hid rounds

**Found by** a model that tested the core.

**How it showed.** One replica answered 200 with 0 of 200 saved readings.

**Cause.** Only bodies had checksums. Keys, spans, marks and the archive's `held` had none.

**Fix.** Every page of the index and the archive ends with a checksum, which a thin file layer under SQLite writes and checks. That covers SQLite's own indexes too, which checksums by row would not. A query that meets a bad page fails, and clients ask another replica.

**Cost.** Both files are rewritten once, at the first start after the upgrade. The archive is version 2.

**Test.** `CheckedPages`

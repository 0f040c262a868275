# A gateway whose lease a restore had lost unpacked its whole spool

**Found by** a model that reviewed the fix for [a retired gateway](retirement-unpacks-whole-spool.md).

**How it showed.** With 4 million readings in the spool, its memory went from 37 to 776 MB. It now goes from 36 to 38 MB.

**Cause.** The lease that replaces a lost one kept each reading as a deferred item of about 100 bytes, where a row takes under one.

**Fix.** It keeps the rows packed, in memory and on disk. When it binds, they move a block at a time into its own rows, or to `undelivered.csv`.
A gateway with held values also listed all its rows when it went back to a lease that the backup has, and now only skims them.

**Cost.** The spool has format 6.

**Test.** `LostLeaseTest.ItsRowsStayPackedUntilTheyCountOrAreGivenUp`

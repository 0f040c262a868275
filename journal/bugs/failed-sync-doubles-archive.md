# A failed sync doubled the archive

**Found by** a model that tested the core.

**How it showed.** One replica counted some minutes twice, for good.

**Cause.** SQLite reported a failure for a commit that stood, and the minutes were added again.

**Fix.** After any failure the archive reads what it holds, and commits that again before anything is dropped.

**Test.** `test_a_failed_sync_of_the_archive_counts_nothing_twice`

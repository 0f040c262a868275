# Every user could read the results

**Found by** a model that tested limits and permissions.

**How it showed.** In a directory that existed already, the databases had mode 0644.

**Cause.** SQLite's default mode.

**Fix.** Opening a database takes away the rights of others, on old files too.

**Cost.** None.

**Test.** `test_results_are_private_in_a_directory_that_is_not`.

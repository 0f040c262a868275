# A failed backup kept its name

**Found by** a model that tested the operator's tools.

**How it showed.** It restored with exit 0, and 1 of 200,004 readings.

**Cause.** The folder was renamed before the archive was copied.

**Fix.** The rename comes last, after the folders are synced, and a `.unfinished` folder is refused. A restore says so if a backup lacks summaries, as one of 0.4.0 may: its log is whole, and may be all that there is.

**Test.** `test_a_backup_that_fails_at_its_archive_leaves_nothing_to_restore`

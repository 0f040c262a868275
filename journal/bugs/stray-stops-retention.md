# A reading far ahead keeps retention from freeing the disk (open)

**Found by** a model that tested the operator's tools.

**How it showed.** With a lead of 500 s and a retention of 4 s, every log file stayed, and the status had no problem. No result is wrong or lost.

**Cause.** The log is cut only from its start, and the entry of that reading is needed until its round has passed the retention.

**Fix.** None. The entry would have to be carried forward, into a checkpoint or a new entry, and the index would have to follow it. That changes formats and the code that deletes, and was not tried.

**Test.** `test_retention_frees_the_disk_behind_a_reading_far_ahead`, expected to fail.

# A campus too large for the log aborted its leader

**Found by** a model that tested limits and permissions.

**How it showed.** A file of 0.6 MB with many long tags passed every check.

**Cause.** Each series stores its own tags, and nothing checked the total.

**Fix.** A file whose campus takes over 255 MiB is refused, early if its tags alone do. An edit that fits by itself, but not with the retired entries, is left
to the API's limit on bodies.

**Cost.** None.

**Test.** `test_a_campus_too_large_for_the_log_is_refused`.

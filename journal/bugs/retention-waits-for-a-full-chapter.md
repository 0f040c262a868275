# Retention freed nothing until 1,024 entries had come

**Found** in a run of all end-to-end tests on a machine with a load of 100: `test_a_backup_takes_a_whole_archive_or_says_what_it_lacks` waited for the log to be cut.
Its logs were lost, and 48 more runs passed, so this cause is from the code.

**Cause.** The log is cut only between chapters, and a chapter ended only when it was full. A busy leader puts more into each entry, so the test's 1,000 rounds
can take under 1,024. A campus with rounds of 15 minutes would have kept its log for days past the quarter of a period that the manual allows.

**Fix.** Under a retention, a chapter also ends after an eighth of it, but lasts at least a second.

**Test.** `test_retention_frees_the_disk_of_a_campus_that_writes_few_entries`

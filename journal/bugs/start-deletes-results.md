# A start with a wrong clock, or a restore, deleted results

**Found by** a model that tested the operator's tools.

**How it showed.** A lone replica that started two days ahead deleted all results. After a restore, the backup's retention, which had since been ended, deleted them before `grove apply` could run.

**Cause.** The clock of retention believed its first reading.

**Fix.** It starts from the time of the oldest chapter kept, and the way from there to the present is a leap that must stand for an hour. The newest entry would not do, since an earlier start may have given it the wrong time. An edit that shortens the retention has the clock believed at once.

**Cost.** After a start nothing is deleted for one retention or an hour, whichever is less, and results may be kept that much longer until the hour is over. A backup with a retention of minutes leaves only those minutes to end it.

**Test.** `test_a_start_with_the_clock_ahead_drops_nothing`, `test_a_restore_leaves_time_to_end_its_retention`

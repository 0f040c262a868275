# After a restore, timely readings from before the backup were refused

**Found by** a model that tested restores.

**How it showed.** If an edit or a handover had come after the backup, readings within the lateness got `refused:late`.

**Cause.** The log lacked the gateway's lease, and the new one began after the backup's last row. It knew no cell before that.

**Fix.** The lost lease's filled cells stay in the spool. A cell that it found empty is empty in any backup of its history, so the new lease takes
readings for those, if nobody has served the sensors since the restore.

**Cost.** Up to 512 KiB of spool for each segment, until the new lease binds.

A held sensor's late values needed [another fix](lost-lease-refuses-held-values.md).

**Test.** `LostLeaseTest.TheCellsThatItFoundEmptyStayOpen` and `test_a_timely_reading_counts_after_its_lease_was_lost`

# After a restore, a held sensor's timely values from before the backup were refused

**Found by** a model that tested restores.

**How it showed.** If an edit or a handover had come after the backup, such a value got `refused:late`, and the older value's repeats stood.

**Cause.** To withdraw a repeat, the gateway must know what the backup has in that cell. Its history of deliveries tells that, but began anew with each lease.

**Fix.** The history passes to the heir, or with the goodbye to a successor, and numbers supplements through all those leases. The grant says which rows and how many
supplements the log has of the backup's lease. The new lease then empties the cells that the backup lacks, sends the lost amendments again, and amends as usual.

**The same mistake elsewhere.** Rows reach the log in any order, so a backup may have rows past the first that it lacks. A gateway that went back to its own lease took
those for empty, and a late value would have counted beside the repeat there. It is now told the rows. That was found by reading, and not seen on real processes.

**Cost.** The spool has format 6. A goodbye to a successor takes up to 64 KiB more, and at most 200 ms more of the thinnest link.

**Left.** The value is still refused where no history reaches back to the backup's lease: after a retirement or a second restore, under a new id, or if the history did not fit the goodbye.
With `extremes` each sensor adds a run a second, so that is so from about 15 such sensors in a segment at the default lateness.

**Test.** `test_restored_holds.py`, and `HoldKeeperTest.ABackupMayHaveRepeatsPastTheFirstRowThatItLacks`. `test_a_timely_held_value_counts_after_a_restore_to_its_former_id` is expected to fail.

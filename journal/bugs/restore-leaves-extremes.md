# A restore left the backup's repeats out of the extremes

**Found by** a model that tested handovers and restores.

**How it showed.** 30 of 30 final rounds counted a held 90 and had no `max`, and a late value got 204 and replaced no repeat.

**Cause.** The gateway could not tell which repeats a backup has, so it closed them all, unconfirmed.

**Fix.** It remembers what it has delivered outside a held sensor's own rows, as runs. A cell whose first lost change is a withdrawal has its repeat, and gets the lost amendments again. One whose first lost change is an addition is empty. **Cost:** up to about 80 MB. The history was first kept only in memory, and is now in the spool too, which made that format 5. The extremes no longer depend on it, since [the collector confirms](retirement-leaves-repeats-out-of-extremes.md) what no gateway will. After a new lease or 400,000 runs, a late value cannot replace the backup's repeats: those without extremes travel in sums, so nobody knows then which of them the backup has. Such a value got 204, and is now refused as `late`. So is one for a repeat that a bequest had no room for.

**Test.** `HoldKeeperTest.TheRepeatsOfABackupCanBeAmendedAndGetTheAmendmentsThatWereLost`, `test_the_repeats_of_a_backup_join_the_extremes_and_can_be_replaced`, `test_a_value_that_gets_success_after_a_restore_is_in_its_final_round`. The last demanded a refusal while such values could not count, and now demands their exact final rows.

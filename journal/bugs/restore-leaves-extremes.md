# A restore left the backup's repeats out of the extremes

**Found by** a model that tested handovers and restores.

**How it showed.** 30 of 30 final rounds counted a held 90 and had no `max`, and a late value got 204 and replaced no repeat.

**Cause.** The gateway could not tell which repeats a backup has, so it closed them all, unconfirmed.

**Fix.** It remembers what it has delivered outside a held sensor's own rows, as runs. A cell whose first lost change is a withdrawal has its repeat, and gets the lost amendments again. One whose first lost change is an addition is empty. **Cost:** up to about 80 MB. **Left:** the history is in memory and bounded, so a restart, a new lease or an older backup gives the old behaviour. To end that, the collector must know each provisional repeat's value.

**Test.** `HoldKeeperTest.TheRepeatsOfABackupCanBeAmendedAndGetTheAmendmentsThatWereLost`, and for what is left `test_known_issues_holds.py`

# After a restore, rows from before a regrouping were refused

**Found by** a model that tested restores.

**How it showed.** A logger's file was sent again after a restore that had read no log. Its rows between the backup and an edit of their group got `already_reported`, and were in no result.

**Cause.** A new id takes its former one's open rounds only if no gateway may have the sensor. Until `grove retire --unheard` any may, and the edit is applied before that.

**Fix.** During a restore it takes them too, if a sender had the sensor or the log knows no gateway. A gateway that turns up still delivers under the former id.
To take them later, when the sender attaches, could change rows that are complete by then.

**Test.** `test_rows_through_restored_edits.py`

# Complete rows gained readings after an edit

**Found by** a model that tested the core.

**How it showed.** After a range was widened, all open rows from before the edit said `complete`, and then gained a late logger's
readings. After a change of a tag those counted in the new group, which expected none.

**Cause.** A new id may fill its former id's open cells, while the ledger took it that no id has readings from before it was
added.

**Fix.** The former id's series stays incomplete while a later id can fill its rounds. The new group's rows may have been
published as complete before the edit, so the relay files such readings under the former id, as the grant tells it
(`EarlierRounds`). Where that cannot be done, they are refused as `late`.

**Cost.** Late readings from before an edit are refused if it changes both the group and the scale of a sensor, or brings a
removed one back. The other renumbered sensors of that lease share this.

**Test.** `test_a_late_reading_from_before_an_edit_counts_in_its_old_group_or_is_refused`

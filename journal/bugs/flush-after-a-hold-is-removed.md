# A flush from before an edit that took `hold_s` away lost its later values

**Found by** a model, as a tester.

**How it showed.** The second value was `refused:duplicate`, and its round was final with no reading.

**Cause.** The first value ended the former hold in the timeline. The second then passed for a plain reading, and met the old repeats, which the lease keeps until the next review.

**Fix.** A reading goes through the timeline as long as its lease has a repeat in its round.

**Then.** Once a plain reading had followed the edit, every late value in a repeated round was refused, and the older value stood there. It now takes the place of those repeats, and no other rounds.

**Test.** `test_a_flush_from_before_an_edit_that_takes_the_hold_away_counts`

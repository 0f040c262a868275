# A flush from before an edit that took `hold_s` away lost its later values

**Found by** a model, as a tester.

**How it showed.** The second value was `refused:duplicate`, and its round was final with no reading.

**Cause.** The first value ended the former hold in the timeline. The second then passed for a plain reading, and met the old repeats, which the lease keeps until the next review.

**Fix.** A reading goes through the timeline as long as its lease has a repeat in its round.

**Test.** `test_a_flush_from_before_an_edit_that_takes_the_hold_away_counts`

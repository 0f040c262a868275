# A tag that turned good again after a long fault was not held

**Found by** a model that tested the inputs.

**How it showed.** It had the time of its last change, which was over `hold_s` ago.

**Cause.** The hold started at the message, but its end was counted from that time.

**Fix.** It gets a whole hold from the message on, if its time is no later than its last value's or fault's.

**Test.** `test_a_tag_that_is_good_again_after_its_hold_is_held_anew`

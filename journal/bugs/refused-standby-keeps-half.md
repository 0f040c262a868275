# A refused standby kept its first segment

**Found by** a model that tested the core.

**How it showed.** After an edit, a binding standby won one segment, was refused the next, and raised. Finality then stopped for the whole campus.

**Cause.** It gave segments back only if it had no token to come back with, though that token could never attach.

**Fix.** A feed or a Python sender that is refused before it was ever attached says goodbye in all its segments. It has acknowledged nothing.

**Test.** `test_a_standby_that_is_refused_a_segment_gives_back_the_rest`, `FeedTest.ABindingFeedThatIsRefusedOneSegmentGivesBackTheOthers`

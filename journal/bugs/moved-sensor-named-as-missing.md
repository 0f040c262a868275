# A moved sensor was named as missing in a round in which it counted

**Found by** a model's checker of recorded requests, under edits and faults (`history_check.py`, seed 7310).

**How it showed.** A logger flushed just after its sensor had moved to another segment. The readings counted, and the rounds'
lists of missing sensors named it all the same.

**Cause.** The readings came in a wave under the new id. The reader took a wave only for ids that existed in the round.

**Fix.** It also takes it for a later id of a sensor that the round expects in that series.

**Cost.** None.

**Test.** `test_a_moved_sensors_late_reading_is_not_named_as_missing`, which failed before.

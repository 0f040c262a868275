# The backlog of a new segment was refused

**Found by** a model that tested the fix of `moved-sensor-counts-from-other-queue`.

**How it showed.** The only gateway was down while an edit gave it a segment, and refused that segment's untimed backlog.

**Cause.** Any segment that it had not served passed for another gateway's.

**Fix.** Only one that had sensors at that time does.

**Left.** A segment that is added, served by another gateway and then given to this one, all in one absence.

**Test.** `test_the_backlog_of_a_new_segment_counts`

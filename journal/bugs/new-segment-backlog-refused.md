# The backlog of a new segment was refused

**Found by** a model that tested the fix of `moved-sensor-counts-from-other-queue`.

**How it showed.** The only gateway was down while an edit gave it a segment, and refused that segment's untimed backlog.

**Cause.** Any segment that it had not served passed for another gateway's.

**Fix.** Only one that had sensors at that time does.

**Then.** A segment that was added, served by another gateway and given to this one, all in one absence, had its untimed readings counted twice.
A grant that tells of another gateway's service now makes every new segment's backlog one of possible copies.

**Test.** `test_the_backlog_of_a_new_segment_counts`, `test_a_segment_that_is_added_and_passed_on_in_one_absence_counts_once`

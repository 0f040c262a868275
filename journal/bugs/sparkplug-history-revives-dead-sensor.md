# Sparkplug history revived a dead sensor

**Found by** a model that tested the connectors.

**How it showed.** A birth said null, and an older historical 77 was held in 17 of 17 later final rounds.

**Cause.** After a birth the timeline took any value for the present state. After any other bad value it took one that was newer than the last good one.

**Fix.** The reader announces a historical value, and the timeline then judges it by its stamp against the last end.

**Cost.** New kinds of end in the spool, of format 5.

**Tried.** On paper, an end of kind `past` behind each historical value. The birth's fault is already known, so it would pass for a retry.

**Test.** `test_history_revives_no_dead_sensor`, `HoldTimelineTest.HistoryIsHeldOnlyUntilTheEndAfterIt`

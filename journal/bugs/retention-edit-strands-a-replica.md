# An edit of the hours' retention strands a replica that was away

**Found by** a model that tested the core.

**How it showed.** A replica returned after `hour_retention_s` had been set, or set and lengthened. It never caught up, and the status showed no problem.

**Cause.** A replica refuses blocks that hold less than its own, unless retention explains that. It judged by the campus of its checkpoint,
and applies no later edit until it has the blocks. Only its own status named the wait, and it answered nobody.

**Fix.** The manifest names the retention by which hours last went, and the taker holds that against its own clock. Replicas tell each other of trouble with their results.

**Rejected.** A mere flag that retention had moved the horizon would also excuse a giver whose clock was wrong.

**Test.** `TakerOfFlushed.ExcusesARetentionThatItNeverKnewOnlyIfItsOwnClockAgrees`.

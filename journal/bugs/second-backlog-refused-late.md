# Sealing waited only for the backlog that was furthest on

**Found by** a model that tested the gateway.

**How it showed.** 180 of 502 readings of a second sender's backlog counted.

**Cause.** One mark for all senders only rose. Later the script passed with the mark unchanged, most likely because a restarted gateway does not take its first backlog for overdue.

**Fix.** Each sensor's backlog is awaited while it gains half a second on the clock within each pause. **Cost:** after an outage each sensor with overdue readings can delay sealing by 2 s once.

**Test.** `BacklogTest.SealingWaitsForASecondBacklogButNotForSlowClocks`

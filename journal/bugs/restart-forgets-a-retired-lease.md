# A restart forgot that a lease had been retired

**Found by** seed 1035773 of `grove-sim-gateway`. It was not tried on real processes.

**How it showed.** A retired gateway came back with one segment out of reach. The API told it that this segment's lease had ended, and it served the other under a new lease.
It was then restarted while the collector was down, and acknowledged readings for the ended lease. They were lost.

**Cause.** A gateway that served less than 10 s ago serves on with nobody to ask. What it had heard from the API was only in memory.

**Fix.** While it knows of a lease's end, it erases the mark of its last service. A restart then waits for an answer.

**Cost.** 503 until the collector is back, in that case alone.

**Test.** `AGatewayThatHasHeardOfALeasesEndLeavesNoMarkForARestartToPresumeBy`, and the seed.

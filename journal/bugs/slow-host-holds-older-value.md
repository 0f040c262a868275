# After a failover to a slow clock, the older value stayed held

**Found by** a model that tested the gateway.

**How it showed.** The second host was 8 s behind. An untimed 30 got 204, but the 21 before it stayed in all later rounds.

**Cause.** Each host stamps untimed values by its own clock, and the timeline orders them by stamp.

**Fix.** Such a value is dated by the collector's clock if it would precede the present one. If the first host was ahead, it restarts the hold. **Cost:** if the
first host's value has its round, it is refused and the hold ends.

**Test.** `AnUntimedValueDisplacesOneThatAnotherClockHasDated`

# A standby that leaves within a handover seals what was left to it

**Found by** a model that tested the fixes of handovers. It is open, and older than those. No fix was tried.

**How it showed.** The gateway had left one of two segments when its standby got SIGTERM. Timely readings of that segment were then `refused:late`, and its holds ended.
The same follows if a successor is dismissed with SIGUSR1 in the second before it takes the lease.

**Cause.** `Gateway::finish_takeover` ends as soon as any segment has a rival, and runs only for SIGTERM. `withdraw_requests` then withdraws from all segments.

**Test.** `test_a_standby_that_is_restarted_within_a_handover_has_the_open_rounds` is expected to fail. The dismissal has none.

# A standby that left within a handover sealed what was left to it

**Found by** a model that tested the fixes of handovers.

**How it showed.** The gateway had left one of two segments when its standby got SIGTERM. Timely readings of that segment were then `refused:late`, and its holds ended.
The same followed if a successor was dismissed in the second before it took the lease.

**Cause.** A bequest is sealed when its last standby withdraws, and a standby could not tell a bequest from a segment that was merely free.

**Fix.** The collector's answer names the bequest.

- A standby that is stopped withdraws only if every segment has just answered and none has a bequest. Otherwise it stays in line in all, as after a crash.
- One that gives a segment up to a gateway that the campus names awaits one more answer. It takes any bequest, and then hands over like any holder.

**Cost.** Rounds wait for such a standby until it returns or is retired, and its stop takes 5 s. A dismissed standby ends up to a second later.

**Again.** A model that tested this showed that one `grove install` lines up a goodbye with a withdrawal, when it ends a gateway and restarts its standby.
So where the campus names gateways, SIGTERM never withdraws a standby. `test_a_standby_that_the_campus_names_stays_in_line_through_a_restart` failed before.

**Left.** Elsewhere, and for a standby that is dismissed, the answer and the withdrawal are two steps. A goodbye between them is sealed, just as one that comes a moment
later is. A slow segment stretches that to a second for the others. Closing it needs a withdrawal that the collector can refuse, which was not tried.

**Tests.** `test_a_standby_that_is_restarted_within_a_handover_has_the_open_rounds` and
`test_a_successor_that_is_dismissed_before_its_lease_passes_on_rounds_and_holds`, which failed before.

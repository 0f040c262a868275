# A segment that came late cost the gateway its sessions

**Found by** the audit's `site` (fault 10 of release 0.4.0, and seed 9101).

**How it showed.** As a parked segment got its lease, Sparkplug data was refused for five rounds, and an older value was held on.

**Cause.** The gateway had last had that segment before a restore. So it dropped its receipts and reconnected, though they were all from
after the restore, and the messages in flight came back as possible copies.

**Fix.** It does that once for each history, and not at all if it has stood by in that history.

**Test.** `test_a_segment_that_comes_late_costs_no_session`

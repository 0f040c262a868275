# After a restore that loses the lease, the outage's rounds have no repeats

**Found by** a model that tested the fix for [held values under a lost lease](lost-lease-refuses-held-values.md). It is open, and earlier releases have it too.

**How it showed.** A backup, an edit or a handover, and 12 s without a collector. After the restore 116 of the outage's 119 final rounds were empty. Each acknowledged value counted in its own round.

**Cause,** by reading. The gateway had put those repeats into the lost lease's spool. The lease that replaces it takes over no repeats, and its timelines take those rounds for filled.

**Not tried.** The cells from the new lease's start on are empty, so each report could be made due again from there. That must fit the reports that the lease brings along
as single readings, and those that the restore has taken away. There was no time to test it.

**Test.** `test_an_outage_is_filled_with_held_values_after_their_lease_was_lost`, which is expected to fail.

# Two runs under one token heard `saved` for each other's values

**Found by** the model that fixed [a restart's false `saved`](restart-hears-saved-for-other-rows.md).

**How it showed.** Two programs with one token sent 1 and 2 for a round, and both heard `saved`. So did a run whose row had never left,
once a run from another directory had sent another.

**Cause.** The collector knew only that the lease had passed a round. A run took all that was passed after its first grant for its own,
and its directory's record for the story of the rest.

**Fix.** Each run has a random number, and the ledger notes which run passed which rounds. A change of run is a new incarnation, so a row
on its way cannot count for the next. An entry of the record now says only that a certain run offered a certain row, which nothing can make
untrue. The code that removed outdated entries is gone.

**Not chosen.** To fence the earlier twin. A dead run's last request can arrive late, and would stop the living one.

**Cost.** 9 bytes in each request of a feed, and up to 256 stints in a lease. Twins still take the connection from each other, as before.

**Tests.** `test_runs_at_once_hear_saved_only_for_their_own_rows`, `test_runs_from_two_directories_hear_no_false_saved`, `StintsTest`

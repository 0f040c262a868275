# Rows were complete before a gateway had sent them again

**Found by** the gateway simulator (seeds 216630, 227284 and 273395 at 5c0d667c), and traced by a model. It was not tried on real processes.

**How it showed.** A sensor was moved, a restore undid that, and the edit was applied again from a later round than the sensor's seat began.
The rows between were complete without its readings, and then gained them or became incomplete again.

**Cause.** A sender's new id may start before its edit. Its rows count in the former id's series until then, so the new series does not wait for them.
That rule went by the former id, whose last lease must not bind. A restored log may know of no such lease, and so applied the rule to a gateway's seat.
The seat has a wait of its own, but only until its lease attaches. The rule came with 697a5bdb, so no release has the bug.

**Fix.** `Ledger::first_round_of` leaves the rule out for a sensor that a seated lease is delivering.

**Test.** `RestoreTest.RowsWaitForASeatThatBeganBeforeItsEditWasAppliedAgain`, which fails without the fix.

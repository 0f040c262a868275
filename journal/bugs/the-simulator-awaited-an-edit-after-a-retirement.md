# The simulator awaited an edit after a retirement

**Found by** the gateway simulator, as seed 19697 of 70e83b3, and traced by a model.

**How it showed.** After a restore the ledger granted a lease that the simulator's roll lacked, and the roll threw at its first supplement.

**Cause.** The roll was wrong. A leader with a later campus than the restored log holds the rounds until the operator applies a campus or retires a gateway.
A second leader said so again after a retirement. The ledger passed over that, as it should, but the roll began a second roll call.

**Fix.** The roll remembers that the operator has spoken.

**Test.** `RestoreTest.ALeadersLaterCampusHoldsNoRoundsAfterARetirement` pins the ledger's side.

# A remnant overlapped its successor

**Found by** the gateway's simulator, as seed 2000101577 of 4465b5f2. A held sensor counted twice in a round.

**Cause.** After two restores, a retired gateway reported before its successor, with a seat that it had ended at round 15. The successor's seat began at 5, so the ledger retired the first again.
A retirement cuts an open seat back to the cells that the log has, but leaves the end of a closed one. The revival looked for a successor only when it prolonged a seat, so this one came back whole.

**Fix.** A revival always starts from the cells that the log has, and goes only as far as the next source's seat.

**Test.** `Remnants.NorDoesOneThatHadEndedItsSeatsPastTheSuccessorsStart`

# A restarted sender heard `saved` for rounds that it had refused

**Found by** a model that tested the core.

**How it showed.** Restarted under its token, a sender offered its stored readings again. 60 of the 100 that heard `saved` had
been refused as `overloaded`, and were in no result.

**Cause.** A refused round went up as an empty one. Relays add those to others' readings, so the ledger knew only that the source
had passed it, and the next run took that for saved.

**Fix.** No frame passes a refused round. The source skips it with a Hello that says so, and the ledger lists it among the lease's
late rounds in the same step, so a restart hears `late`. Beyond 4,096 such runs the oldest are forgotten, and answered
`unknown:expired`. The reverse is mended too: a restart with a full buffer answers saved rounds from its grant, and before it has
one says `unknown:expired`.

**Cost.** A round trip for each run of refused rounds. So a Python sender that has refused a round goes on refusing until half of
its buffer is free.

**Wrong guesses.** A draft seemed to hang the sender. It had closed, but its last refused rounds were skipped by the goodbye
itself, which makes no round final. They now get a Hello of their own.

Other values, and other refusals, are in [the sequel](restart-hears-saved-for-other-rows.md).

**Test.** `test_restarted_sender.py`, `RestartableSource`, `DeclinedRounds`

# The wait for a spare could not be ended

- **Found by** a model, in the gateway's simulator.
- **Showed as** 10 stalls in 4,800 seeds, once no timer gave up a spare.
- **Cause.** A retired journal's only member waited too, and `grove retire` keeps no copy of such a journal. A host that missed the answer which sent it to one journal stayed listed there, though it had begun another.
- **Fix.** A retired journal waits for no spare. A host that is sent to a journal is struck off the others. A journal that begins after a restore names that history, so it is not taken for one that was away.
- **Test.** `grove-sim-gateway`. `test_new_reserve_in_restore.py` has the last case on real processes, but passes without the fix too.

# A refused held value counted

**Found by** a model that tested the clients.

**How it showed.** `grove send` printed `refused:late` for a value whose repeats counted in five final rounds.

**Cause.** Only the verdict of the value's own round was printed.

**Fix.** `HeldVerdicts` prints `saved` with the first round that counts. It refuses once every round sent is refused, and the value then repeats no more.

**Cost.** In a slow stream a late value is refused, where in a file its repeats count.

**Test.** `test_send_held_verdicts.py`.

# A source that ran a little ahead delayed bystanders

**Found by** `grove-sim-locality`, seed 816. 0.4.0 fails other seeds at about the same rate.

**How it showed.** Bystanders waited 125 ms, against 15 ms when calm.

**Cause.** Rounds less than an eighth of a window ahead travel in step. Once they had left, every other input was behind what had left, so it stayed excused and merged with nobody.

**Fix.** While links have room, an input that moves and is past the campus's front is awaited again. The wait is 60 ms.

**Tried.** A lead that follows the real pace, and judging by a partial's end, changed nothing alone. Judging by the front alone gave 92 ms.

**Left.** Seed 2622, like 143, waits over a second even with no trouble, and both are expected failures. Seeds 1548 and 2173 pass, but new messages have shifted their draws.

**Test.** `sim_locality`

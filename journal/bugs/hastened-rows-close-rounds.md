# Early rows that left at once closed the rounds before them

- **Found by** a model that tested the fix of [a slow handover](early-reading-blocks-handover.md), and by seeds of `grove-sim-gateway`.
- **Showed as** timely readings refused as late, and held values that got 204 and did not count, for as long as one reading had been ahead.
- **Cause.** That fix. A lease's successor starts after its last row, unless it inherits the open rounds. The second taker of a split does not, nor
  does a gateway that starts later.
- **Fix.** A lease sends early rows at once only for an edit, or if a wrong clock has put them further ahead than a sender may.
- **Cost.** A handover waits for early readings, for up to 60 s.
- **Tests.** `test_early_readings.py`. The cases `split` and `later` failed before.
- **Again, after an edit.** Another tester found that the heir had the hastened rows behind it, and so left at once. A goodbye now waits for the clock to reach
  the last row that was sent. `test_a_goodbye_waits_for_the_rows_that_an_edit_has_hastened` failed before.

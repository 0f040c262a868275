# A BACnet poll after a freeze was dated into it

**Found by** `test_an_answer_that_outlasts_a_freeze_does_not_fill_it`, which failed once: the freeze's last round had a value.

**Cause.** A late poll's time was rounded down to the grid of its due time, by up to a round.

**Wrong guess.** Moving the grid to each late poll. On a trunk with slow devices, the prompt ones then got 4 polls in 10 s instead of 10.

**Fix.** The schedule keeps its grid. After a missed poll, the value is dated when it was asked for.

**Test.** `BacnetPoller.DatesNoValueIntoTheTimeOfMissedPolls`.

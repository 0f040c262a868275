# Two lost packets failed a thin link

**Found by** a model that tested the round's fixes in CI.

**How it showed.** Seed 12 of the false-alarm simulator had three needless repairs, after other fixes had changed the messages. Of 40 seeds with lost
packets, 2 failed before those fixes and 4 after.

**Cause.** A probe was repeated a third of the wait after its own answer could have come. On a thin link that takes so long that only one repeat fell
within the wait.

**Fix.** Repeats within the wait keep a third of it apart. Then none of the 40 seeds failed. **Cost:** one more probe when an answer is late.

**Test.** `sim_false_alarms`

# A sensor that was removed and added again filled its absence

**Found by** a model that tested edits.

**How it showed.** With its gateway stopped or cut off, the sensor's held value and late readings counted in the rounds of its
absence. At any gateway, the value from before the removal was held again once the sensor was back.

**Cause.** The gateway took the new id for the old one's direct successor. A hold went on until its lease left, since a campus
does not say in which round an edit took effect.

**Fix.** The gateway ends a removed sensor's hold as it reads the edit, and each grant gives it the round of the removal, for
the rounds that it has yet to fill. Across an absence the old id stands in for no new one, and passes no live value on. Nor does it
across a respelling, after which a will would not find the sensor.

**Cost.** While its segment is cut off, a returning sensor's readings wait like an added one's. A gateway that runs and has not
heard of the removal goes on counting the sensor, which is then expected.

**Test.** The last two of `test_two_edits.py`, which failed before in every state.

# History after a birth was held through an earlier fault

**Found by** a model that tested clients.

**How it showed.** A historical value counted in all 14 rounds of a fault that followed it.

**Cause.** A birth clears the timeline's faults, since the device's clock may have gone back.

**Fix.** Those of open rounds before the birth are noted again after it. **Cost:** none.

**Test.** `HistoryAfterABirthIsNotHeldPastAnEarlierFault`

# Windows lacked the extremes of held values

**Found by** a model that tested clients and histories.

**How it showed.** Final windows had mean 50 and max 10, though each round had max 90.

**Cause.** A gain with no sums was skipped, and a confirmed repeat has only extremes.

**Fix.** A gain is skipped only if it is empty in all. Format 4 of the index makes the summaries again from the log. Minutes that retention has archived stay as they were.

**Test.** `Archive.KeepsAGainThatHasOnlyExtremes`

# A value outlived a newer one that was refused

**Found by** a model that reviewed the code.

**How it showed.** A full segment refused 99, and 10 went on into final rounds.

**Cause.** A refusal for room never reached the timeline.

**Fix.** It ends the hold before it, as a bad value does, unless it is a retry. Only an end that changes something is logged, so a full spool does not grow by it.

**Test.** `HeldAdmissionTest.AValueThatAFullSpoolRefusesEndsTheHoldBeforeItUnlessItIsARetry`

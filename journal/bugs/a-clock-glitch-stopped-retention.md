# A clock glitch stopped retention

**Found by** a model, as a tester.

**How it showed.** After the clocks were a year ahead for 4 s, nothing more was dropped.

**Cause.** The search for a milestone stopped at the leapt one, and thinning removed all after it but the newest.

**Fix.** Both pass over a milestone that lies in the future.

**Cost.** None.

**Test.** `Milestones.RetentionGoesOnAfterAClockHasBeenFarAhead`

# Full links looked idle, and processors were blamed

**Found by** a model that tested the page and the status in Chromium.

**How it showed.** Links that were 97% full showed 0 to 65% for 50 s after the load rose.

**Cause.** A relay may report its use four times and then twice a minute, and the first report after such a wait was the mean of the whole wait. The
status guessed at processors whenever it knew of no full link.

**Fix.** A change of a fifth of a link, or one across the line of full, is told at once, and so is the sample after it. The status no longer guesses.
Cost: a relay with such bursts sends a small report every 3 s. A smaller change can still be 30 s old, and with it the rate that would fill the links.

**Test.** `ALeapAndAFullLinkAreToldAtOnceAfterARestlessTime` in simulated time, and `Overload` in tests/api. A first try without the following sample
kept the mean of the old and the new load.

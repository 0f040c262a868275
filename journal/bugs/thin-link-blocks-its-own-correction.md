# A thin link blocked its own correction

**Found by** a model that tested the guards.

**How it showed.** An edit set a relay's only link to 1 bit/s. The edit that put it right was never committed.

**Cause.** Every edit waited for the survey to end, and the survey waited for that link.

**Fix.** An edit that ends no lease needs no findings, so it goes into the log during a survey, which then begins again.

**A second cause.** Where the survey got through, the pacer kept what it had charged at the old rate, and the link stayed shut: the test failed in 4 of 5 runs.
An edit of a link's rate now forgets those charges, and 12 of 12 runs passed.

**Left.** An edit that also retires sensors of a plain source's lease still waits: only the findings say where its readings may be.

**Test.** `test_a_link_that_is_far_too_thin_can_be_corrected`

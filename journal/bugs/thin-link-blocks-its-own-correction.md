# A thin link blocked its own correction

**Found by** a model that tested the guards.

**How it showed.** An edit set a relay's only link to 1 bit/s. The edit that put it right was never committed.

**Cause.** Every edit waited for the survey to end, and the survey waited for that link.

**Fix.** An edit that ends no lease needs no findings, so it goes into the log during a survey, which then begins again.

**A second cause.** Where the survey got through, the pacer kept what it had charged at the old rate, and the link stayed shut: the test failed in 4 of 5 runs.
An edit of a link's rate now forgets those charges, and 12 of 12 runs passed.

**A third cause.** An edit that retires sensors of a plain source behind that link waits for its lease to be recalled, and every other
edit was then refused as outdated. A new edit of the logged campus now takes the place of one that waits.

**A fourth.** A relay that had sent over that link waited a packet's time for its next batch, over three hours, even after the correction.
The wait is now bounded by the present rate.

**A fifth.** That edit itself waited, even if it corrected the link too: only the relay can say where the readings are. If it has had no answer
for 10 s, `grove apply` now commits its higher rates as a version of their own, and then the rest. **Cost:** such an edit takes two versions, and the first stays if the second fails.

**A sixth.** The relay paces the link by its own settings, which were written only after the rest. So its answer got through only if its pacer had credit left,
and the test failed in 11 of 40 runs. The faster links now reach the settings and the bundles first.

**Tests.** `test_thin_link_edit.py`, whose second failed without either the third or the fourth fix, and whose third failed without the fifth.

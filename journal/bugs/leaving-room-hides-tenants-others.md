# A room that left hid its tenant's other rooms

**Found by** a model that tested the fixes of edits.

**How it showed.** While the room's gateway was away, the token read nothing of that series, and `grove token add` said that no sensor had the tags.

**Cause.** The room's former id stands in with no end, so the series was hidden for ever, as if it had changed hands. By the code, its rows also passed for complete.

**Fix.** Such rounds end at `unsettled_end`. The series is thus still the tenant's, and is not complete. **Cost:** none.

**Still open.** The rows stay hidden, with a hint, until the gateway returns, and for good in the rounds that it took under the former id. Their sums may hold the next tenant's readings.
Showing the rounds that the id has not reached needs its rows, supplements and repeats in each view. That was not tried.

**Test.** `test_leaving_rooms.py`, `View.RoundsThatMayBeShownAgainAreNotComplete`

# A wrong clock deleted results

**Found by** a model that tested the operator's tools.

**How it showed.** A replica that was two days ahead for 5 s dropped every round.

**Cause.** Retention used the machine's own clock.

**Fix.** It uses the replicas' agreed clock, and follows a leap ahead only once that has stood for an hour. For a start with a wrong clock, see start-deletes-results.md.

**Test.** `test_a_leap_of_the_clock_drops_nothing`

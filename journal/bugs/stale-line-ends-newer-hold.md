# A stale line ended the hold of the fresh one behind it

**Found by** a model that tested the inputs.

**How it showed.** The fresh value counted in 1 round of 11, if both came in one request.

**Cause.** The stale line's end had the request's arrival for its time.

**Fix.** It has the line's time.

**Test.** `test_a_stale_line_spares_the_fresh_one_behind_it`

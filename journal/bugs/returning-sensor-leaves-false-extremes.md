# A held sensor that was removed and added again left a false `min`

**Found by** a model that tested the last fixes, in a random run.

**How it showed.** Held sensors with `extremes` got late batches, and two edits removed and added them within half a second. About 5% of final rows had one reading, and another `min`.

**Cause.** Inferred, and not traced: the collector puts a removed sensor's repeats into the extremes, and the next id still inherited them as repeats that a late value may replace.

**Fix.** Across an absence, repeats with extremes stand. The tester's script then found no wrong row in four runs of about 1,800 rows.

**Cost.** A late value for such a round is refused.

**Test.** `test_late_values_leave_no_false_minimum`, which failed in four of four runs before. Seven simpler orders of one removal and one late value did not show the fault.

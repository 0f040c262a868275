# A value of round 0 did not get its repeats back

**Found by** CI on an idle machine, where a Sparkplug node was born within the campus's first half second. On a busy machine the birth always came later.

**How it showed.** After a bridge had connected, a rebirth with the same value did not bring back the repeats that the bridge's notice had ended.

**Cause.** The check that the value has a report of its own could not tell round 0 from no report, and so refused round 0.

**Fix.** Round 0 is asked for by itself.

**Test.** `test_a_bridge_that_connects_spares_a_value_that_the_rebirth_confirms`, whenever the birth falls into round 0. Rounds of 3 s force that.

The same run failed for a second reason. The tests that plant bugs in the consensus wrote their expected failures into the reports that `scripts/test` adds up. A plain `ctest` does not show that.

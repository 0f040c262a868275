# Finality moved in steps of 8 s after a glitch of all clocks

**Found by** a model that timed `test_rounds_become_final_after_a_glitch` under its restored limit of 10 s.

**How it showed.** Rounds took 8 to 9 s to become final once the clocks were right again, against 2 s after a glitch of the collector's alone.

**Cause.** A seal that trails far behind the passed rows is sent less often, and the leap had passed ten minutes of rows.

**Fix.** The trail counts only up to the clock. Eight runs at once took 1.7 to 2.8 s.

**Test.** That test's case `both`, which the fault only brought close to its limit.

# A sensor that moved beside an early logger lost its next rounds

**Found by** a model that tested the core.

**How it showed.** A logger 15 s ahead filled every round of a segment, and an edit moved a punctual sensor there. Its readings were `refused:late` for 15 s, and
a held value was missing from those final rounds.

**Cause.** A leaving lease sends its early rows at once, and full rows were sealed as soon as they were sent. The heir inherited that seal.

**Fix.** A full row is sealed only once its round has begun. A first version waited for its end, which delayed a full row of a long round by up to that round.
`test_a_restart_hears_again_the_verdicts_that_a_crash_lost` caught that, but passes if a round of 10 minutes happens to end within its wait.

**Cost.** Such rows become final no sooner than the clock reaches them.

**Test.** `test_full_rows_ahead_of_the_clock_stay_open_to_a_moved_sensor`

# A corrected clock refused acknowledged rounds

**Found by** a model, as a tester.

**How it showed.** A binding sender took 5 rounds with its clock an hour ahead, and refused them after a restart.

**Cause.** Both runs judged the horizon by their own clocks.

**Fix.** A restart takes what is near a round in its record of sent rows. A binding feed syncs a leap into that record before its program can acknowledge it.

**Cost.** One sync for each leap.

**Test.** `test_restarted_sender_verdicts.py`: `test_a_round_taken_by_a_wrong_clock_is_taken_again`

# A final round lost the names of its missing sensors

**Found by** a model that tested late readings.

**How it showed.** A name moved to `unnamed` when a round 14 later got a late reading.

**Cause.** Sixteen rounds shared a mark of late readings, which pointed to whoever was heard in later rows. Both could be written after the round was final.

**Fix.** Waves have marks of their own, for the series and for the sensors of the carrying rows. Each says from which round on it speaks: the first that was open.
A late mark for each round would not do, since a trailing sender's later rows would still change the answer. Marking the sensors in each wave's own rounds would multiply the marks by the number of waves. Neither was built.
**Cost:** rows with waves have twice the marks.

**Test.** `test_a_final_round_keeps_its_missing_names_when_a_later_one_gets_a_late_reading`

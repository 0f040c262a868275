# A restart after an edit misread late values

**Found by** a model that tested edits.

**How it showed.** An edit changed a metric from W to kW, and the gateway restarted or failed over. A late 2 W from before the edit got 204, and was final as 2000 W.

**Cause.** What is stamped after the gateway has followed an edit is read by the new unit. That time was only in memory, and began at 0.

**Fix.** It is a note in the journal, beside the campus. A spool of an earlier release has none, and takes the start of its term, so older readings go by their own rounds.

**Left.** A held value that is stamped after that time, in the last round of a former metric, gets no success and is held from the next round. A random record met that once
(seed 9102, reason 0x80). To count it there too, one value would have to be in two metrics.

**Test.** `test_a_restart_forgets_no_former_unit`, and the expected failure `test_a_held_value_counts_in_the_round_in_which_its_metric_changes`

# A device's topic and the gateway disagreed about a move

**Found by** models that checked a record of requests against the promises (seeds 7322 and 3042).

**How it showed.** A bad value under the new segment's topic, just before the gateway had read the edit, ended no hold. A backlog from before the edit was refused for its old topic.

**Cause.** A topic's segment was compared only with the table of the moment.

**Fix.** The old topic reaches the sensor up to a mark in the queue that is set after the edit. Later it can still end a value that came under it.
A refused message under another segment is noted in the spool, and ends the hold from its arrival on if an edit then moves the sensor there.

**Cost.** A value under the new topic before the gateway has read the edit is still refused. To keep it would let any segment's publisher write to any sensor that might move.

**Test.** `test_a_bad_value_under_the_other_segments_topic_ends_a_moved_hold`, `test_a_backlog_counts_under_the_topic_that_was_right_before_a_move`

# A copy under the new segment's topic ended a moved hold

**Found by** a model that tested the fix of `topic-names-other-segment-in-move`.

**How it showed.** A device published a held value under its old topic and then under its new one, as the docs advise. The move then withdrew every repeat since the second message.

**Cause.** Any refused message under the new segment passed for news, whatever its value.

**Fix.** The gateway reads the refused value, and does not note one that equals the sensor's last.

**Cost.** The last value of each held sensor is kept in memory.

For a restart between the two, see `restart-between-two-topics-ends-hold.md`.

**Test.** `test_a_value_under_the_new_topic_ends_a_moved_hold_only_if_it_differs`

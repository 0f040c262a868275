# A mapping misread other topics

**Found by** a model that tested the fix of `mapping-swallows-other-topics`.

**How it showed.** With `--mapping zigbee2mqtt`, 68 °F on `grove/s/hall` was saved as 68 °C, in the round of its arrival. `grove/s/ahu/set` got success and no count.

**Cause.** The first mapping read every topic that none names, with its own lists of times, units and ignored topics.

**Fix.** Topics under `grove/` follow the conventions, unless the gateway subscribes to none of that mapping's own. Elsewhere the guess yields to a stated time, unit or quality, and refuses an ignored topic that is a sensor's name.

**Cost.** A gateway that reads one mapping's devices both under their own topics and under `grove/` must add the latter to the mapping's `topics`.

**Test.** `PayloadTopics.AMappingForOtherTopicsOverrulesNothingThatAMessageStates`, `test_ready_mappings_leave_other_topics_and_lines_alone`

# A mapping swallowed other lines

**Found by** a model that tested the fix of `mapping-swallows-other-topics`.

**How it showed.** With `--mapping home-assistant`, `air,sensor=hall temp=21.5` got 204 and never counted.

**Cause.** That mapping takes every measurement, and ignores all fields but `value`.

**Fix.** A mapping for any measurement takes only lines that have the tags of its `device`.

**Test.** `test_ready_mappings_leave_other_topics_and_lines_alone`

# Value after will not held

**Found by** a model that tested the connectors.

**How it showed.** After a backlog of 21, a will and 21, living devices counted in no later round.

**Cause.** A burst has one arrival time, so the second value passed for a retry.

**Fix.** A burst ends where a message ends the hold of one of its own untimed values. **Cost:** a sync for each such will.

**Test.** `test_an_equal_value_after_a_will_in_a_backlog_is_held`

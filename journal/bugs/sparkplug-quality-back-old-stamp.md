# A tag that came back good stayed out

**Found by** models that tested the connectors. One found the second form below.

**How it showed.** A good value with the time of its last change was not held. And with a PLC 20 s behind, a second fault after a birth ended no hold.

**Cause.** The timeline took a value or a fault with a known stamp for a retry. Sparkplug's sequence numbers already rule retries out.

**Fix.** The reader announces each value that is not historical as current. If the hold has ended, it starts again at the message's time, and the faults that it has outlasted are forgotten.

**Test.** `test_a_tag_that_comes_back_good_is_held`, `HoldTimelineTest.CurrentValuesAndFaultsWithOneStampTakeTurns`

**Then.** A model that read the code saw that a tag which turned good with a new value and its unchanged time replaced the old value, and filled the bad rounds.
After a bad value, an equal time now counts as an old one: `test_a_tag_that_turns_good_with_a_new_value_and_its_old_time_counts_from_then`.

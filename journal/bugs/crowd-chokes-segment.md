# A crowd choked its segment

**Found by** a model that tested the relays.

**How it showed.** 48 sources on 0.1 Mbit/s offered 40 rounds a second under a bound of 87, and 4.1 were saved.

**Cause.** Each got credit for a few rounds at a time, so headers filled the segment.

**Fix.** Each source sends once in a turn, which is three times as long as a frame and an ack of each take. The leader works out the same turn from the
leases, and adds two turns to the allowance. Longer turns alone had failed (42.4 rounds a second fell to 25.5), since the allowance then limited them.

With both, 48 sources that offered 200 rounds a second had 154 saved, and 12 that offered 85 had 84.5 (one run each, on a loaded machine). These calm
readings take fewer bits than the bound assumes. **Cost:** in such a crowd a verdict comes up to a turn later, 2 s here. The allowance is the whole campus's.

**Test.** `test_many_sources_on_one_segment_are_saved_at_its_bound`. The expected failure that it replaces timed the first 15 s, in which the sources still
connect, and it still fails: 8 rounds a second. The new one starts once all are attached, and asks for 80% of the bound instead of 37%.

# The page says Healthy while sources are refused (open)

**Found by** a model that tested the page and the status in Chromium.

**How it showed.** Healthy for 10 s while 1.4 million readings were refused.

**Cause.** The status infers overload from queues at relays. A source with a small buffer refuses before any queue stands, and only a gateway tells
the collector of refusals.

**Fix.** None yet. The plan is for every source to send a trouble when it sheds, which its relay passes on once for each segment.

**Test.** `test_refused_sources_are_never_healthy`, expected to fail.

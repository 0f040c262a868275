# The page says Healthy while sources are refused

**Found by** a model that tested the page and the status in Chromium.

**How it showed.** Healthy for 10 s while 1.4 million readings were refused.

**Cause.** The status infers overload from queues at relays. A source with a small buffer refuses before any queue stands, and only a gateway told
the collector of refusals.

**Fix.** A source that refuses sends `Refusing`, at most every 2 s, and its relay passes that on once for each segment. It goes only after a
Welcome, which a relay gives only to a version that it knows. A gateway's refusals already went as troubles, and now a full spool does too.

**Test.** `test_refusing_sources.py`, `SourceTest.TellsOfRefusalsOnlyAfterAWelcomeAndNotTooOften`

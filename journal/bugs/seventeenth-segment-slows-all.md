# A seventeenth segment slowed all

**Found by** a model that tested the relays.

**How it showed.** A relay with 17 thin segments of one source each made 32% of the bound.

**Cause.** The rule that keeps a crowd from overflowing its segment counted the connections of all segments.

**Fix.** It counts the sources that send on that segment. **Cost:** none.

**Test.** `RelayTest.ASourceHasItsWholeCreditBesideConnectionsThatSendNothingOnItsSegment`

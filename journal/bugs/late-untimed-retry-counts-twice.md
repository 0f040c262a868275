# An untimed retry counted twice after 5 minutes, or after a retirement

**Found by** a model, as a tester.

**How it showed.** A write whose answer was lost got 204 again after a long outage, and at the successor of a retired gateway.

**Cause.** Doubts ran out by time, at the gateway and at the collector. A retired journal reported none.

**Fix.** Time ends no doubt. The collector keeps digests until the next offer is adopted, and marks a retired journal's open seats as orphans.
An orphan's next write is taken for the lost one. Old doubts in a full table turn into that mark too, so memory stays bounded.

**Cost.** A lost answer that is never retried costs the next equal reading. A retirement costs each sensor's first untimed write. A writer that never reads
has a steady value counted once: it sends the same packets as one that retries for ever.

**Not chosen.** Doubts that never end would silence such a writer for every value that it has ever sent. So one ends if, 5 minutes later, the writer sends another value
without it and leaves that answer unread too. To refuse all untimed writes for 5 minutes after a retirement would miss a later retry, and cost far more.

**What cannot be decided.** The successor gets 22 and then 21, and both answers are read. Either 21 is new, or the writer held its retry back behind a newer value.
The collector has only sums, and no bound on that delay exists, so the safe side would refuse the sensor for good.

The same goes for a bridge's late copy at a new gateway on another broker. It has the bytes of a device's new message. A mark sent through the first broker
would never arrive if the two are not bridged, or the bridge leaves out its topic, so there is nothing to wait for. The bridge is a proxy that sends a reading again.

**Test.** `ARetryCountsOnceHoweverLateItComes`, `AWriterThatNeverReadsHasEachChangeCounted`, `test_a_retry_counts_once_after_a_retirement`

**Later.** A successor now also doubts [all writes for 5 minutes from the first](a-second-retry-counted-twice-after-a-retirement.md).

# A gateway gave up a segment that nobody wanted

**Found by** a model that tested the operator's tools.

**How it showed.** A segment moved between gateways, and the receiver was installed first. It gave up its other segment, which lost half
its readings.

**Cause.** A gateway yielded to any rival with an earlier segment, as if that wanted all of them.

**Fix.** A grant says whether another gateway claims the lease, and only then does its holder yield. The receiver still pauses for 20 s,
with its rounds kept open. A gateway of 0.4.0 makes no such claim, so a split with one lasts until it is upgraded.

**Test.** `test_a_gateway_that_awaits_a_segment_keeps_its_own`, `Ownership.FollowsTheCollectorsAnswers`

# After a restore, a gateway took a segment from under another's spool

**Found by** a model that tested the operator's tools.

**How it showed.** A segment had moved from A to C after the backup. C acknowledged 25 readings while the replicas were lost, and was restarted with them. A was then
restarted with that segment again, and got it at once. All 25 went to `undelivered.csv`.

**Cause.** A gateway in charge skipped the roll call for all its segments, also for one that it had not been serving. C had been away, and had to wait.

**Fix.** A request for a new segment never skips the roll call. C then binds first, and hands over as usual.

**Cost.** In the 30 s after a restore, a gateway gets no segment that it was not serving.

**Again.** The tester of that fix showed that the wait passed for a rival, so the gateway's other segments answered 503 for 20 s. A gateway in charge now serves on.

**Test.** `test_a_gateway_serves_on_while_its_new_segment_waits` and `AGatewayInChargeAwaitsARollCallForASegmentThatItHasNotServed`, which failed before.

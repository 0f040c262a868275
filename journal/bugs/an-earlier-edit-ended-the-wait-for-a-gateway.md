# An earlier edit ended a restore's wait for a new segment's gateway

- **Found by** a model, as a tester.
- **Showed as** final rounds without 21 of 21 acknowledged readings, while their gateway was away. Another edit lay between the backup and the one that added its segment.
- **Cause.** Each edit ended the wait for gateways of segments that the campus lacked, since the newer campus may be lost for good. But undone edits come back one by one.
- **Fix.** An edit that comes back with its date is never the last, and ends no such wait. If `grove apply` stops there, rounds wait for it again.
- **Test.** `test_an_earlier_edit_ends_no_wait_for_a_new_segments_gateway`, which failed before.

# One tenant could take all streams and queries

- **Found by** a model that read the code.
- **How it showed.** One limited token opened 32 wide streams, and every other reader got 503.
- **Cause.** The quotas of streams, queries, long answers and unsent bytes did not know who held them.
- **Fix.** A limited token gets more of a quota only while it has less than is free. A fixed share would be too small for a lone tenant, or too large among many.
- **Cost.** One token has at most half of each: 256 narrow streams, 16 others and 192 queries. Six greedy tokens together can still take all wide streams.
- **Test.** `test_a_tenant_leaves_streams_to_the_others` failed before. `Quota.LeavesEachPartyHalfOfWhatTheOthersLeave` has the rule. No test fills the other three quotas with a token.

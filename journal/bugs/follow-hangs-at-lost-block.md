# `--follow` hung at a lost block

**Found by** a model that tested the store and its queries.

**How it showed.** `grove results --follow` gave no row and no message, and did not end.

**Cause.** It took every failure for a replica that is away, and waits for those for ever.

**Fix.** If a stream keeps failing at one place for 5 s, the command ends with the reason. **Cost:** none.

**Test.** `test_following_tells_of_a_lost_block`

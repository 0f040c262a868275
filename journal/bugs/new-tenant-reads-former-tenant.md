# A new tenant read the former one's history

**Found by** a model that tested tokens and guards.

**How it showed.** A floor went from Acme to Beta. Beta's token read all of Acme's rows, and Acme's lost them.

**Cause.** A token saw whole series, by the tags that their sensors have now. The campus keeps no others.

**Fix.** See [tags through time](../tags-through-time.md). **Cost:** a token does not read the rounds before its sensors had its tags.

**Test.** `test_each_tenant_of_a_floor_reads_their_own_time`, `LeaderTest.ACheckpointKeepsTheTagsThatEditsHaveOverwritten`

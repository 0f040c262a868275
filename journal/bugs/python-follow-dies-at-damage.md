# Python's `follow` ended at one replica's damage

**Found by** a model that tested the store and its queries.

**How it showed.** It raised, though two replicas were sound.

**Cause.** It took every failure for final.

**Fix.** A failure says whether it is `lasting`. Both clients end at once for such a one, and try the replicas for 5 s for any other. **Cost:** a lost block is told 5 s later.

**Test.** `test_python_follows_on_at_a_sound_replica`, `test_python_tells_of_a_lost_block`

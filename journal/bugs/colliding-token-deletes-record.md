# A refused sender deleted another's record

**Found by** a model that tested the connectors.

**How it showed.** Two senders of neighbouring segments had the tokens 1 and 2. One was refused, and the other's restart heard `unknown:expired` for a saved row.

**Cause.** A segment's token is the feed's plus the segment's id, and names the record too. The refused feed removed "its" file after its goodbye.

**Fix.** A feed that was `not_allowed` removes no file. That left the collision, since running leases have those tokens.

Now a segment's token is a hash of both. A feed that was given its token first asks to resume a lease under the sum, which starts none, and takes the
hash if it has no such lease. That costs a round trip for each segment. A restart copies the record that the sum names, and removes it only if that lease was its own.

| not built | against it |
| --- | --- |
| Keep the sum, and take the hash after `not_allowed` | A restart cannot tell which it had once the neighbour's lease is forgotten, and the records would still share a name. |
| Key leases by segment and token | It would mend programs of 0.7.0 too, but changes the checkpoint and every message that names a lease. |

**Tests.** `test_neighbours_may_have_close_tokens`, `test_a_token_that_is_refused_leaves_the_record_alone`, `test_a_lease_and_a_record_of_0_7_0_carry_on`

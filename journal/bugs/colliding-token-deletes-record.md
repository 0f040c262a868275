# A refused sender deleted another's record

**Found by** a model that tested the connectors.

**How it showed.** Two senders of neighbouring segments had the tokens 1 and 2. One was refused, and the other's restart heard `unknown:expired` for a saved row.

**Cause.** A segment's token is the feed's plus the segment's id, and names the record too. The refused feed removed "its" file after its goodbye.

**Fix.** A feed that was `not_allowed` removes no file. The collision itself stays, since running leases have those tokens. Tokens must be random, as the manual says.

**Test.** `test_a_token_that_collides_leaves_the_record_alone`

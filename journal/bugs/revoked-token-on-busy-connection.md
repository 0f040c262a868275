# A revoked token lived on in a busy connection

**Found by** a model that tested the guards.

**How it showed.** A client that pipelined requests got 200 long after `grove revoke`, and retired a gateway.

**Cause.** Stopping a session only shut down its reading side, and Linux goes on delivering after that.

**Fix.** A stopped session runs no handler and closes after its answer. The check comes after the body, so a request that was begun before the revocation has no effect either.

**Test.** `test_a_request_that_is_under_way_does_not_outlive_its_token`

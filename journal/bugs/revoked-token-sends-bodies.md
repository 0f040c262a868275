# A revoked token could send bodies

**Found by** a model that tested tokens and guards.

**How it showed.** Slow uploads took 525 MB, and `grove apply` was refused.

**Cause.** Only the handler looked a tenant's token up, after the body was read.

**Fix.** A route can refuse a request before its body, and these do. **Cost:** one more read barrier for a tenant's POST.

**Test.** `test_a_revoked_token_is_not_asked_for_its_body`

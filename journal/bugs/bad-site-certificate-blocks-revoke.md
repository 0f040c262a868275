# A bad site certificate kept revoked tokens alive

**Found by** a model that tested the guards.

**How it showed.** With a `site.pem` that did not match its key, `revoke` exited 0 and did nothing.

**Cause.** Nothing checked the pair, and a replica took all of a reload or none.

**Fix.** `init`, `apply`, `rotate` and `revoke` load the pair as the replica will. A replica takes tokens, certificates and network keys each by themselves.

**Test.** `test_a_bad_site_certificate_is_refused_and_keeps_no_token_alive`

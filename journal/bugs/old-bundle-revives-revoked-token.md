# An old bundle brought a revoked token back

**Found by** a model that tested the operator's tools.

**How it showed.** A bundle from before `revoke` installed with exit 0.

**Cause.** Machines compare only the campus version, which tokens do not raise.

**Fix.** A bundle's version also rises whenever one of its secrets is replaced. The format stays, so machines of 0.4.0 obey it too. Remembering revoked tokens on the machine was rejected: an old bundle would then have revoked the new token.

**Test.** `test_a_bundle_with_newer_secrets_has_a_higher_version`, and the fleet in `test_rollout.py`

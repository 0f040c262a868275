# The safe copy of a directory brought a revoked token back

**Found by** a model that tested the operator's tools.

**How it showed.** `grove apply` from the copy and `grove install` exited with 0, and the revoked token worked.

**Cause.** Tokens are not in the campus, so the copy's bundles got the new version with the old tokens.

**Fix.** A machine records the tokens that an install takes from its replicas, and refuses a whole bundle that has one.

**Left.** A machine knows only of tokens that it has dropped under this release.

**Test.** `test_an_old_copy_of_the_directory_brings_no_revoked_token_back`

# An old bundle let a neighbour's replaced key in again

**Found by** a model that tested the operator's tools.

**How it showed.** After a token's rotation, `grove rotate RELAY` left the replicas' bundles at their version, so the earlier ones installed.

**Cause.** The version rose only with the bundle's own secrets, or once the campus's version overtook it.

**Fix.** It rises with every change that needs an install.

**Test.** `test_a_bundle_that_shuts_a_neighbours_key_out_has_a_higher_version`

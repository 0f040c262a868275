# A stand-in gave the former tenant later rounds

**Found by** a model that tested the fix for tenants.

**How it showed.** A floor changed hands and metric while its uplink was out, and the former tenant read all rounds until it returned.

**Cause.** The old ids went on counting, and were judged by the tags that they had before the edit.

**Fix.** Such rounds are hidden if the id in service lacked the token's tags. **Cost:** the new tenant does not read them either.

**Test.** `test_a_gateway_that_lags_an_edit_gives_the_former_tenant_nothing`

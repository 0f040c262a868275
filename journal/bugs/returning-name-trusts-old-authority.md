# A returning name trusted the replaced authority

**Found by** a model that tested the guards.

**How it showed.** A relay that was removed and added again, around a change of the authority, saved nothing.

**Cause.** Its old folder kept `authority.pem`, which was written only if missing.

**Fix.** A folder counts as whole only if it has the present authority's key. That also mends folders that 0.4.0 left so.

**Test.** `test_a_name_that_returns_gets_the_present_authority`

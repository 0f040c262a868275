# A failed rotation deleted every certificate

**Found by** a model that tested the operator's tools.

**How it showed.** Without the authority's key, `rotate --all-keys` failed after deleting all certificates.

**Cause.** They were removed before the authority was opened.

**Fix.** Each is removed only just before it is replaced. `--authority` no longer needs the old authority's key.

**Test.** `test_a_rotation_without_the_authoritys_key_changes_nothing`

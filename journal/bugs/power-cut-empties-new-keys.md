# A power cut emptied the new authority

**Found by** a model that tested the operator's tools.

**How it showed.** After a cut within 30 s of the first `grove up` or `grove init`, neither command worked again.

**Cause.** New key files were not synced, since a later command issues empty ones again. It cannot do that for the authority.

**Fix.** The authority's two files and their folders are synced before anything is signed. **Cost:** a few syncs, once.

**Test.** `test_a_new_authority_is_synced_before_it_gets_its_name`

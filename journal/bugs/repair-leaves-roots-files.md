# After `grove bootstrap` the replica could not start

**Found by** a model that tested the operator's tools.

**How it showed.** The command said that the replica could be started, and that ended with `Permission denied`.

**Cause.** The command runs as root, and made its files as root. The manual gave a `chown` only for a restore.

**Fix.** `grove bootstrap`, `grove restore` and `grove override` give what they write to the owner of the data directory.

**Test.** `test_a_repair_leaves_its_files_to_the_replicas_user`

# A write-protected backup restored to a replica that could not start

**Found by** a model that tested the operator's tools.

**How it showed.** After `chmod -R a-w` on the backup, a restore by root succeeded, and the replica exited with "Permission denied".

**Cause.** The copies kept the backup's modes. So did the copy of a damaged archive.

**Fix.** Each copy is readable and writable for its owner.

**Test.** `LogFolder.IsCopiedWhileInUse`, which failed before.

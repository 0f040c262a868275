# An edit that was applied again lost its date

**Found by** a model that tested restores.

**How it showed.** After a restore and `grove apply`, a new tenant's token read 33 of the former one's 42 readings. Added sensors were expected from the backup on.

**Cause.** Only the lost log knew the edits' rounds, and all undone edits came back as one, at the backup's round.

**Fix.** The directory keeps its last 100 versions with their rounds, and `grove apply` commits each again. The replaced log would not do, since it may be gone.
The steps take the keys and retentions of the last and remove no segment, so a mistaken edit that a restore undid deletes nothing on the way.

**Left.** Without those records, as for edits by 0.8.0 or from another directory, nothing knows the dates, and the edits begin at the backup.

**Test.** `test_each_tenant_reads_only_their_own_time_again`

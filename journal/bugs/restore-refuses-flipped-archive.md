# One flipped bit in a backup's archive stopped the restore

**Found by** a model that tested the operator's tools.

**How it showed.** `grove restore` failed, and advised to let the other replicas refill the file.

**Cause.** The archive was copied through the layer that checks its pages.

**Fix.** A damaged one is copied as a plain file, and the restore warns.

**Test.** `test_a_flipped_bit_in_a_backups_archive_does_not_stop_the_restore`

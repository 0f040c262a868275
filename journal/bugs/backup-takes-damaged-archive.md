# A backup took a damaged archive

**Found by** a model that tested the operator's tools.

**How it showed.** With one bit of a summary flipped, the backup said "Copied and checked", and after the restore every replica answered 500 for those
minutes.

**Cause.** Only the archive's list of rounds was read. The checksums of pages have since made such a backup fail, but they miss an archive of 0.4.0,
and the backup failed even if another replica had a good one.

**Fix.** The backup reads every summary of its copy, takes another replica's archive in place of a damaged one, and fails if there is none. A restore
warns of damaged summaries in an older backup. **Cost:** one more reading of the archive.

**Test.** `test_a_backup_takes_no_damaged_archive`

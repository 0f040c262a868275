# A restore refused the deployment's own backup

**Found by** a model that tested the [check for foreign backups](restore-takes-foreign-backup.md).

**How it showed.** An edit had renamed all sensors and the directory was made anew. The backup was then "of another deployment".

**Cause.** The check took the campus of the last checkpoint, or the first, and no later edit.

**Fix.** If that campus does not fit, it reads on through the log for one that does.

**Test.** `test_a_backup_with_renamed_sensors_fits_a_new_directory`

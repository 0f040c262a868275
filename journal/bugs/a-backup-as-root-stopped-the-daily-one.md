# A backup as root stopped the daily one

- **Found by** a model, as a tester.
- **How it showed.** After one `sudo grove backup` into the daily backup's folder, every later daily backup failed.
- **Cause.** The files were root's. Only repairs gave theirs back.
- **Fix.** A backup gives its files to the folder's owner too.
- **Test.** `test_a_backup_as_root_prevents_none_by_the_folders_owner`.

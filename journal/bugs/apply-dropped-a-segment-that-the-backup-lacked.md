# An edit dropped a segment that the backup lacked

- **Found by** a model, as a tester.
- **Showed as** acknowledged readings that stayed missing after a restore. Their gateway's only segment had been added after the backup, and then removed.
- **Cause.** The check that keeps a gateway's last segment skipped those that the restored campus lacks.
- **Fix.** It covers them too, so `grove apply` refuses the edit until that gateway has handed over again.
- **Still open** if the restore finds no log, since nothing then knows that the segment had a gateway.
- **Test.** `test_so_does_one_that_the_backup_lacks`. Its case with a lost disk is an expected failure.

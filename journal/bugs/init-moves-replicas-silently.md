# `grove init` did not say that it had moved replicas

**Found by** a model that tested [that change](lost-addresses-block-restore.md).

**How it showed.** A port was corrected before the first install. `grove init` printed the usual message, and the site never started.

**Cause.** Moved replicas get no founder's mark, and the command said the same as for a new deployment.

**Fix.** It says that they need a restore, and to begin with a new directory if the deployment has never run.

**Left.** It cannot tell by itself, since a bundle that is installed by hand leaves no trace in the directory.

**Test.** `test_a_backup_is_restored_at_a_new_address`

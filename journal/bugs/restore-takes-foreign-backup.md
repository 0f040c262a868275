# A restore took another deployment's backup

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** It exited with 0, and put the replica's own data aside.

**Cause.** Nothing compared the two.

**Fix.** It refuses a backup whose campus has another collector, `round_ms` or `origin`, or none of this one's sensors.

**Left.** Deployments of nearly one campus file cannot be told apart. A deployment's keys would do it, but a backup must also fit a new `grove init` after the loss of the directory.

**Test.** `test_another_deployments_backup_is_refused`

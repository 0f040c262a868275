# After a power loss a backup could take a replica that was behind

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** With stale `synced` files on two of three stopped replicas, the backup exited with 0 and lacked saved readings.

**Cause.** It chose the replica by that file, which is not synced itself.

**Fix.** It reads the end of each log.

**Test.** `test_a_backup_after_a_power_loss_takes_the_longest_log`

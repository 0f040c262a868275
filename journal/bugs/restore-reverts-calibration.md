# A gateway took the backup's scale back

- **Found by** a model that tested the operator's tools.
- **Showed as** 215 in place of 21.5 in 81 of 136 final rounds, between a restore and the `grove apply` that follows it.
- **Cause.** A gateway took any campus from the collector that differed and kept its ids, and it asks whenever a segment has no relay.
- **Fix.** Without a higher version, it takes a campus only if that cannot be the backup's: it adds or retires ids, or the operator has since
  installed the same one. So an edit from a directory that is behind the gateway reaches it with `grove install`.
- **Tests.** `test_a_remote_gateway_keeps_a_scale_that_the_backup_lacks`, which failed before, and
  `test_a_remote_gateway_follows_an_old_directory_once_that_is_installed`, which guards the other side.

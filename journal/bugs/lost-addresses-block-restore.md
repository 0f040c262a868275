# A collector that was lost with its addresses could not be replaced

**Found by** a model that tested the operator's tools.

**How it showed.** `grove apply` needed the lost collector, and `grove init` refused the changed file, so no command wrote bundles for the new machines.

**Cause.** Only an edit could change an address.

**Fix.** `grove init` takes a change of replicas' addresses and nothing else. They get new keys and no founder's mark. The `grove apply` that follows a restore then commits it.

**Test.** `test_a_backup_is_restored_at_a_new_address`

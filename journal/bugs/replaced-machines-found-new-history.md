# Replacement replicas took the spool

**Found by** a model that tested the operator's tools.

**How it showed.** New machines began an empty log, the gateway delivered to it, and the restore discarded that.

**Cause.** The first bundles keep the mark of a founder, and a gateway took any log that lacked its lease for a restored one.

**Fix.** A log that has had no restore, and can have forgotten no lease of those sensors, says so. The gateway then keeps its spool and
waits. The mark itself still works twice, so what standbys and other sources deliver to such a log is discarded by the restore. The script
loses nothing now, but waits only 25 s for finality, and the roll call takes 30 s.

**Test.** `test_a_spool_waits_for_the_restore_on_replaced_machines`

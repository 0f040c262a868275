# Replacement replicas took the spool

**Found by** a model that tested the operator's tools. Another found that standbys still joined after the first fix.

**How it showed.** New machines began an empty log, a gateway or a standby delivered to it, and the restore discarded that.

**Cause.** Bundles keep the mark of a founder, and nothing told the second log from the first.

**Fix.** A log is known by the time of its first entry. Gateways and standbys keep that in their spools, and follow another only after a
restore or a bootstrap. A spool of an earlier release goes by whether the log can have forgotten its lease.

**Cost.** To start anew with old spools takes `grove bootstrap`, as the manual already said.

Sources with no such spool needed [another fix](new-source-follows-second-founding.md).

**Test.** `test_second_founding.py` and `test_a_spool_waits_for_the_restore_on_replaced_machines`

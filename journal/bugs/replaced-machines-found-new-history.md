# Replacement replicas took the spool

**Found by** a model that tested the operator's tools. Another found that standbys still joined after the first fix.

**How it showed.** New machines began an empty log, a gateway or a standby delivered to it, and the restore discarded that.

**Cause.** Bundles keep the mark of a founder, and nothing told the second log from the first.

**Fix.** A log is known by the time of its first entry. Relays remember it while they run, and gateways and standbys in their spools. They
follow another only after a restore or a bootstrap. A spool of an earlier release goes by whether the log can have forgotten its lease.

**What is left.** The mark itself cannot work once: the same bundle on an empty machine is all that a first install has too. So a source
with no spool, behind a relay that has restarted, hears `saved` from the second log, and the operator's restore gives that up.

**Cost.** To start anew with old spools or running relays takes `grove bootstrap`, as the manual already said.

**Test.** `test_second_founding.py` and `test_a_spool_waits_for_the_restore_on_replaced_machines`

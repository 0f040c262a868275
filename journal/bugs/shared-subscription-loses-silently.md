# A shared subscription lost readings with no word

**Found by** a model that tested the connectors, as a lead.

**How it showed.** What was published between a clean restart of the broker and the gateway's return never came, and the status had no problem.

**Cause.** Mosquitto keeps the session through a restart, but not its shared subscriptions.

**Fix.** The readings cannot be had, since the broker had no subscriber to keep them for. The gateway now reports the loss, as for a lost session.

**Test.** `test_a_brokers_start_is_a_loss_for_a_shared_subscription`

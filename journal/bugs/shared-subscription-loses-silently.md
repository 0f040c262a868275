# A shared subscription lost readings with no word

**Found by** a model that tested the connectors, as a lead.

**How it showed.** What was published between a clean restart of the broker and the gateway's return never came, and the status had no problem.

**Cause.** Mosquitto keeps the session through a restart, but not its shared subscriptions.

**Fix.** The gateway subscribes to the filter itself. It needs every message of its sensors, so a group never had a use for it. A first fix only reported the loss.

**Cost.** Another member of the group no longer takes messages from the gateway.

**Test.** `test_a_shared_subscription_loses_nothing_when_the_broker_restarts`

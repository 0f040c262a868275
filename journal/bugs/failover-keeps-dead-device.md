# A device stayed held after its node had failed over without it

**Found by** a model that tested the inputs.

**How it showed.** The node's first broker died, and a device that was not born at the second counted on.

**Cause.** Only the first broker's will would have ended it.

**Fix.** A node's birth ends what the node had at other brokers before it.

**Test.** `test_a_birth_at_another_broker_ends_the_nodes_former_devices`

# A held value that moved to another gateway outlived its device

**Found by** a model that tested the connectors.

**How it showed.** After a sensor or its segment had moved to another running gateway, its device's will ended nothing, and its Sparkplug node was never asked for a birth.

**Cause.** The hold moved with the lease, and its topic stayed in the giver's session.

**Fix.** The giver ends a value that came from a broker. The receiver asks the nodes that it has heard for births, once it has the lease.

**Not chosen.** Passing the topic on. A change or a will that the giver reads after the edit, and the receiver before, would still be missed.

**Cost.** Such a sensor counts again only from its next value or birth.

**Test.** `test_a_hold_does_not_go_to_a_gateway_that_cannot_hear_its_will`, `test_a_moved_sensors_node_is_asked_for_a_birth`

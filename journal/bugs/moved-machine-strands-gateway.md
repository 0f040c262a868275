# A gateway could not follow its relay to a new machine

**Found by** a model that tested the operator's tools.

**How it showed.** A machine with a relay and its gateway was replaced by one at another address. The old gateway could never
deliver, the new one stood by for ever, and no round became final.

**Cause.** A known relay's address came only from the segment's settings, and a gateway that leaves a segment gets no more of those.

**Fix.** While no relay serves it, a link changes every 5 s between the settings' addresses and the campus's. Neither can simply win:
the relay is at the old one until its bundle is installed.

**Cost.** Where the two differ, a reconnection may take 5 s longer.

**Test.** `test_a_machine_with_a_relay_and_its_gateway_is_replaced`

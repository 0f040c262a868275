# Queued Sparkplug data at QoS 1 was missing after a birth at QoS 0

**Found by** a model that wrote a test, as a suspected loss.

**How it showed.** Eclipse Tahu's node publishes its births at QoS 0. Its NDATA at QoS 1 from a clean stop of the gateway was in no final round.

**It is no loss.** The gateway answers 0x83, prints `refused:malformed` and asks for a rebirth, so it has not acknowledged the data.

**Why it must.** Two histories give it the same bytes. In one the node sends data with the sequence number 1. In the other it is first born again with other aliases, and the
broker drops that birth, as Mosquitto does by default at QoS 0. A queued message at QoS 0 shows that the broker would have kept a birth, and one at QoS 1 does not.

**Fix.** The manual said that any queued message would do. It now names the QoS.

**Test.** `test_queued_data_at_qos_1_gets_no_success_by_a_birth_at_qos_0` plays the second history.

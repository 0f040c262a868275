# A slow clock hid a Sparkplug birth

**Found by** the gateways' simulator (K10).

**How it showed.** A node was born again during a clean absence. Its next live message fitted the sequence, had a time from before, and was saved under another sensor.

**Cause.** Only the node's clock showed that a message at QoS 0 had been queued.

**Fix.** It must also not bear a subscription id of the present connection.

**Left.** A message that is published between the gateway's CONNECT and its SUBSCRIBE still goes by the clock.

**Test.** `test_a_slow_clock_passes_no_live_data_for_a_backlog`

# A retained will under the readings' filter was never fetched

**Found by** a model that tested the connectors.

**How it showed.** With `dev/#` and wills at `dev/+/status`, or with the mapping `zigbee2mqtt`, a will at QoS 0 from a restart's 2 s was never seen.
The dead device counted in all 29 final rounds.

**Cause.** Such filters fetched nothing, since a retained reading would have counted again at each connection.

**Fix.** They fetch under an identifier that is renewed at once, and only deaths are taken from what is retained under it. Turning off "retain as published" for that moment would be exact, but Mosquitto 2.0.11 keeps a subscription's first options.

**Cost.** A broker without subscription identifiers still fetches none of these.

**Test.** `test_a_retained_will_among_the_readings_topics_ends_a_hold_after_a_restart`.

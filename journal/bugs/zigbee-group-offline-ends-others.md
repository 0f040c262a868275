# Zigbee group offline ends others

**Found by** a model that tested the connectors.

**How it showed.** `kitchen` going offline ended the hold of `kitchen/wall`.

**Cause.** After the will had decided by topics, names were tried too.

**Fix.** Names decide only for sensors whose topic is not known.

**Test.** `test_a_will_spares_a_device_whose_name_begins_alike`

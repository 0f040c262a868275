# `grove install` reported success when a relay had kept its old port

**Found by** a model that tested the operator's tools.

**How it showed.** Two relays of one machine swapped their ports. Each found its new port in use, and kept all its old settings. At the gateway's next restart no round became final.

**Cause.** An install only reloaded relays, and a reload gives no answer.

**Fix.** A relay's port is part of its unit. Nodes whose address changes are all stopped and then started, and the install fails if one does not stay up.

**Cost.** Such a relay restarts. So does every relay at the first install of a bundle from this release.

**Test.** The end of `test_an_edit_visits_only_the_machines_that_need_it`, which failed before.

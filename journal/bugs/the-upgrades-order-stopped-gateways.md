# The upgrade's order stopped gateways

**Found by** a model, as a tester of the upgrade from 0.8.0.

**How it showed.** A gateway took 0 readings in 120 rounds, from its reserve's turn until its own.

**Cause.** Hosts of two releases refuse each other, and the manual restarted all relays' machines, where reserves run, before any gateway's.

**Fix.** Only the manual changed: the replicas go first, and then a site at a time, with a gateway's hosts together. Hosts of two releases still cannot work as a pair, since their messages differ.

**Cost.** A gateway takes no readings between the restarts of its hosts.

**Test.** None in CI. `upgrade_check.py` shows that a pair which is upgraded apart loses nothing acknowledged.

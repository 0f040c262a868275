# A late death ended the holds of a node that had failed over

**Found by** a model that tested the connectors.

**How it showed.** The living node was missing from 17 of 17 final rounds.

**Cause.** Each broker's `Host` knew only its own births.

**Fix.** They share their living births through `Peers`. A death or a silence spares each metric that a later birth has elsewhere. Other news from a former broker has the node asked for a rebirth where it lives.

**Cost.** With several brokers, each metric's name is kept once more.

**Tried.** On paper, sparing the whole node. A device that is not born again at the new broker would then never die.

**Test.** `test_a_late_death_spares_a_node_that_has_failed_over`, `SparkplugFailover.*`

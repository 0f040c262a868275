# Each host's own broker counted twice

- **Found by** a model, as a tester.
- **Showed as** 40 readings of 20 untimed messages after a rolling restart, with `localhost` on both hosts and a bridge.
- **Cause.** One session's notes served both brokers, and the backlog at the first passed for new.
- **Fix.** The notes keep the subscription id below which the queue was found empty. After a change of host, a backlog under a lower id, or under one that was never given, is from another queue and is in doubt. Notes of 0.8.0 lack that id, so their last ids stand for it: a tester showed a double count at the upgrade's takeover.
- **Weighed.** Comparing machines would miss a name or a proxy that differs by host. Doubting after any lost session would refuse backlogs for good once a shared broker had restarted.
- **Cost.** With two brokers, the untimed readings of a failover are refused.
- **Test.** `test_hosts_own_brokers.py`.

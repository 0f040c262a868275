# Sparkplug values were held through changes that were lost

**Found by** a model that tested the connectors.

**How it showed.** An old value filled a broker's crash, the first 6 s of a silent cut, the time up to a gap in the sequence, a failover to another broker, and an absence in which its device had died.

**Cause.** Only one kind of absence was compared with the next birth. All others ended holds as they were noticed, which filled the time before.

**Fix.** A gap or a loss ends holds at the node's last message. A lost session and a birth that still holds at another broker count as absences, which begin at the last answered ping. What is not born within 10 s loses the absence.

**Cost.** A value that did not change is missing from the last message before a gap until the rebirth.

**Test.** `test_a_birth_with_another_value_takes_back_a_brokers_outage`, and `SparkplugHost.AGapOrALossEndsValuesAtTheLastMessageBeforeIt` with the two after it.

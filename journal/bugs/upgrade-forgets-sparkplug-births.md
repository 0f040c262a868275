# Upgrade forgets Sparkplug births

**Found by** a model that tested the operator's tools.

**How it showed.** After an upgrade from 0.3.0, all that the broker had kept during the restart was refused.

**Cause.** 0.3.0 did not note a birth's QoS, and its 0 was read as QoS 0. The note of a clean leave then also misread the one time
that 0.3.0 stored with a node's position.

**Fix.** That one time marks the notes of 0.3.0. Their births have an unknown QoS, and the node's first message stands in for it.
**Cost:** a node that is born at QoS 0 and reports at QoS 1 is trusted by its sequence alone, as in 0.3.0, until its next birth.

**Test.** `SparkplugHost.ABirthThatAnOldReleaseStoredReadsABacklogAtQos1`

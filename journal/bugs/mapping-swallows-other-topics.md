# Mapping swallows other topics

**Found by** a model that tested the connectors.

**How it showed.** Readings on `grove/s/hall` got success, no verdict and no count.

**Cause.** The first mapping reads all topics that none names, and it ignored the value.

**Fix.** If such a guess passes over a sensor's value, the message is refused, or under `grove/` read by the conventions. **Cost:** Zigbee2MQTT's plain copies under a renamed base topic now get refusals.

**Test.** `PayloadTopics.AMappingForOtherTopicsDropsNoValueInSilence`

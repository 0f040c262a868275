# A display setting was read as the unit under a renamed topic

**Found by** a model that tested the inputs.

**How it showed.** With `--mapping zigbee2mqtt --topic z2m/+`, 21 °C beside `"temperature_scale": "°F"` was saved as -6.11.

**Cause.** The fix of `mapping-misreads-other-topics` let the conventions stand in on every topic that no mapping names.

**Fix.** A message with `linkquality` is Zigbee2MQTT's, and its mapping applies whole. Where it is unclear whose the setting is, the value is refused.

**Test.** `PayloadTopics.ARenamedZigbeeTopicTakesNoSettingForAUnitOrATime`

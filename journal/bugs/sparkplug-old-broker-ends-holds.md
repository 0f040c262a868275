# Sparkplug old broker ends holds

**Found by** a model that tested the connectors.

**How it showed.** 10 s after each restart, a node that lives at the second broker lost its holds.

**Cause.** Silence at the first broker ended the holds of births that were already buried.

**Fix.** It ends only those of births that still hold. **Left:** a node that moved with no death at the first broker.

**Test.** `SparkplugHost.ADeadNodesSilenceEndsNoHoldsAgain`

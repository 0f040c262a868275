# A scale register in the padding was believed

**Found by** a model that tested the connectors.

**How it showed.** 21.5 counted as 2150 at a device that fills only 16 registers of an answer.

**Cause.** Only the addresses of values were checked for padding.

**Fix.** Those of scale factors are too.

**Cost.** A request more, while such a factor is 0 or -1 at the end of its block.

**Test.** `ModbusPadding.AScaleFactorInThePaddingIsChecked`.

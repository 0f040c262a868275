# Upgrade drops waiting Sparkplug data

**Found by** a model that tested the operator's tools.

**How it showed.** 20 messages that 0.3.0 kept for a rebirth vanished at the upgrade, with no verdict.

**Cause.** Restoring passed over such notes.

**Fix.** Each gets `refused:malformed` once, and the publisher's holds end. **Cost:** they do not count. They follow a gap or have
unknown aliases, so no birth is known to describe them ([why](../only-by-its-own-birth.md)). None was acknowledged with success.

**Test.** `SparkplugHost.DataThatAnOldReleaseKeptWaitingGetsItsVerdictOnce`

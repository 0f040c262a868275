# A remote gateway ignored edits after a restore

**Found by** a model that tested the operator's tools.

**How it showed.** A new scale was not applied, so 21.5 counted as 215, and a new sensor was refused.

**Cause.** The campus counted its versions up from the backup, and gateways follow only higher ones.

**Fix.** `grove apply` steps the collector past the version of its directory, at the cost of one empty edit for each that was undone.
Fetching any differing version was rejected, since the gateway would take the old scales of the backup until the apply. A directory that is
older than the campus of a gateway reaches it [with `grove install`](restore-reverts-calibration.md).

**Test.** `test_a_remote_gateway_follows_edits_after_a_restore`

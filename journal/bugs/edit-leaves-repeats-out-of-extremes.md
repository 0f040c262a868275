# An edit left repeats out of min and max

**Found by** a model that tested the gateway.

**How it showed.** A removed or changed held sensor gave rows with mean 55 and max 20.

**Cause.** A leaving lease confirmed nothing, and its heir dropped retired ids.

**Fix.** Before its goodbye a lease confirms every provisional repeat that it does not pass on: those of retired ids, those beyond the bequest's share, and all if the collector says that no standby waits. **Cost:** leaving takes two supplements for each such repeat, and a late value can no longer replace one. **Left:** a standby that is awaited but never takes over leaves its repeats unconfirmed. Confirming everything in every handover was rejected, since late values would then be lost in the usual case.

**Test.** `tests/e2e/test_holds_through_changes.py`, `test_repeats_join_the_extremes_however_their_lease_ends`

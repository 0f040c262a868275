# An edit named more lost ids than its campus had

**Found by** the fuzzer, at five times its usual seeds, which a model ran.

**How it showed.** `Damaged.EntriesOfGateways` never ended.

**Cause.** After a restore the ledger walked all ids up to the edit's `lost_ids_end`, past the end of the campus.

**Fix.** It stops at the campus's last id.

**Test.** `GateTest.AnEditThatNamesMoreLostIdsThanItHasAwaitsOnlyItsOwn`.

**Open.** Seed 15804 of the same test (`GROVE_FUZZ_SCALE=2`) damages an entry so that the next checkpoint has seats out of order. The log's checksums keep such an entry out.

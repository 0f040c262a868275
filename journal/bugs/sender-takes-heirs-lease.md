# A binding sender took the lease of a gateway's heir

**Found by** a model that tested the core.

**How it showed.** A gateway could not connect for 15 s between two leases, and 72 of 76 readings that got 204 were `refused:retired`.

**Cause.** An heir's right had no time limit only against other gateways. Any other source could pass it after 10 s.

**Fix.** The ledger notes which leases are gateways', and nobody passes their heirs.

**Test.** `RestoreTest.NoTimeLetsABindingSenderPassAGatewaysHeir`

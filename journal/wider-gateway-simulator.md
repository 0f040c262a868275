# A wider gateway simulator

[The simulator](../docs/dev/gateway-simulator.md) gained reserves, full disks, faults of 30 to 90 s, and rounds of 5 s.

**What that found.** A reserve without inputs founded its own journal, and [waiting for spares](bugs/endless-wait-for-a-spare.md) stalled gateways.

**A stricter contract.** A restore now excuses only what the lost log had saved.

**Cost.** The new draws give every seed another scenario.

**Tried and left out.** Steps of a replica's clock. The simulator's replicas lack the real one's `AgreedClock` and `SealingClock`, so its failures proved nothing.

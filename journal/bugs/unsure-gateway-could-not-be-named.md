# No command ended the wait for a gateway whose sensors a sender had

**Found by** seed 905 of `grove-sim-gateway`. It came with the gate for restores, and was never released.

**How it showed.** A gateway restarted across a restore that had no log to read. Its only sensor had moved to a binding sender. No round became final again.

**Cause.** `grove retire --unheard` names a journal by its segment's sensors, and left out those that a sender binds.

**Fix.** It names every sensor of such a segment. It ends no lease, so the sender is not touched.

**Test.** That seed, among the thousand of `sim_gateway`.

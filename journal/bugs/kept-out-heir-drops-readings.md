# An heir that was kept out dropped acknowledged readings

**Found by** the gateway simulator, with two gateways in one segment, and by a model that tested the core, with a binding sender.

**How it showed.** A gateway renewed its lease to take up another sensor, which somebody else had. What it had acknowledged between the two
leases went to `undelivered.csv`, and it stood by for the whole segment.

**Cause.** An heir's request was all or nothing, and `held` was taken to mean that the gateway had been retired.

**Fix.** If its predecessor's lease is still left to it, it withdraws for an heir that asks only for those sensors. It then goes on
without a binding sender's sensors. To a gateway it gives way once all is delivered, since two cannot share a broker's session.

**Test.** `test_kept_out_heir.py`

# A late bad value left the value before it held

**Found by** a model that tested clients.

**How it showed.** The bad value came after a newer good one, and 21 counted in all 17 rounds of the fault.

**Cause.** It was taken for a fault of a device whose clock had gone back, and applied only from its arrival.

**Fix.** The two cases look alike, so it is applied at its stamp as well. **Cost:** the newer value still ends.

**Test.** `ALateBadValueEndsTheValueBeforeIt`

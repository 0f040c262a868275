# A saved request was refused as late on its retry

**Found by** a model that tested the gateway.

**How it showed.** 400 `refused:late`, 10 s after the 204.

**Cause.** The proofs of retries were asked about a late reading only if its sensor had moved.

**Fix.** They are asked about each.

**Test.** `HeldAdmissionTest.ARetryIsASuccessAfterItsCellIsForgotten`

# A write that had waited counted beside its retry

**Found by** a model that tested the gateway.

**How it showed.** Untimed writes timed out at a stalled or frozen host, and their retries got 204 at the other. When the first host woke, 20 of 20 and up to 27
of 40 counted twice.

**Cause.** Only one process's memory knew that a later write had overtaken them, and a request could wait across terms.

**Fix.** An untimed write that arrived before the primary's term, or that has waited and whose writer has hung up, gets 503 and is not taken. A standby tells
the primary of a hangup. See [the decision](../untimed-retries.md). **Cost:** untimed writes that wait through a takeover must be sent again.

**Test.** `test_a_try_at_a_frozen_standby_does_not_count_beside_its_retry`, `ThePrimaryHearsThatAClientHasHungUp`

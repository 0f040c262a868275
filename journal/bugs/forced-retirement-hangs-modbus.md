# A gateway that was retired by force hung

**Found by** the audit's `site` (fault 11 of release 0.4.0, and seed 9103).

**How it showed.** It stayed in `confirming`, with no connection to a relay, and never stood by or served again.

**Cause.** The retirement ended the inputs' term. A poll's result that came just then began to wait for the gateway to serve, and the main loop,
which alone could bring that about, waited for that thread to end.

**Fix.** The request to stop ends that wait.

**Test.** `test_forced_retirement.py`. It has to meet a race, and failed in one attempt of six without the fix.

# A host whose disk hung stayed ready

- **Found by** a model that tested gateways and deployments.
- **Showed as** 200 from `/ready` and no answer to any write, after the other host had taken over.
- **Cause.** The phase went by a role that only the hung thread updates.
- **Fix.** A write that has lasted 10 s makes the host `confirming`.
- **Cost.** Writers get 503 at such a stall, where they waited.
- **Test.** `ReserveTest.AHostWhoseWriteHangsIsNotReady`.

# A full disk stayed full, or was filled by snapshots

- **Found by** a model that tested gateways and deployments.
- **Showed as** 503 for as long as a writer retried, though all was delivered. With a stalled segment, an exit for want of room after 92 s.
- **Cause.** Only the end of a write forgot records, and senders that were turned away suspended the seals that made writes. A full disk also made a snapshot due every 10 s, whether or not that could free anything.
- **Fix.** `Scribe::make_room` runs by the clock. With no room, a snapshot is written only if it frees more than it takes.
- **Cost.** None.
- **Test.** `KeepingTest.AFullDiskIsFreedWhileSendersRetry` and `ADiskThatStaysFullIsNotWrittenTo`.

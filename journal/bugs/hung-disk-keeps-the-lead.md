# A leader with a hung disk kept the lead

**Found by** a model that tested the core.

**How it showed.** Nothing was saved while its `fdatasync` hung, though two replicas were healthy. The status named no replica.

**Cause.** A commit needs the leader's own sync, and it stepped down only for a disk that reported a failure.

**Fix.** A leader that has synced nothing for 5 s steps down, if a majority without it has stored more. Any replica in that state says so in the status.

**Cost.** An election after each such stall.

**Test.** `ThreeReplicas.MoveTheLeadAwayFromADiskThatHangs`

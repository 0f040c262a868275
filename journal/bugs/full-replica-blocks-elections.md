# A full disk blocked the others' election

**Found by** a model that tested the replicas' disks.

**How it showed.** Two healthy replicas crashed together beside a full one. All three answered each other, and there was no leader.

**Cause.** The full one reported entries that it held only in memory. They became the others' floor, and it never stands with a log that is not
synced.

**Fix.** A replica whose disk is full or hangs reports what it has synced. It has acknowledged no more than that, and a leader commits no more.
**Cost:** none.

**Test.** `FailingDisks.EntriesThatWaitForAFullDiskBarNoCandidate`

# A handover that met an edit of all its sensors sealed their rounds

- **Found by** a model that tested the core.
- **Showed as** 70 of 102 timely readings refused as `late`, and final rounds without a held value, after `grove apply` and SIGUSR1 in quick succession. A standby was waiting.
- **Cause.** A standby finds a bequest by its ids, so one whose ids are all retired is released at once. Its note reaches the new ids, but finality
  waited for that only if they were in another segment.
- **Fix.** It waits for any sensor of a gateway's note whose living id has had no lease. Only entries of version 6 are applied so.
- **Cost.** If a gateway stops for good before it has followed such an edit, rounds become final 10 s later, once.
- **Left.** The wait is that of [a move](move-closes-open-rounds.md), so a standby that needs over 10 s to get the new campus and its lease still finds those rounds closed.
- **Test.** `AStandbyGetsTheOpenRoundsThoughAnEditRenumbersAllItsSensors`, which failed before. The auditor allows the wait.

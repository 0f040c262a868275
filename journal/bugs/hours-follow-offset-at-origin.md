# Hours began at half past

**Found by** a model that tested the clients.

**How it showed.** In America/Caracas, with an origin in 2016, the hours of 2024 began at half past.

**Cause.** Windows of an hour or less took the zone's offset at the origin.

**Fix.** They take the offset of their own time. A change that is no multiple of the length cuts the windows around it.

**Test.** `Calendar.ShortWindowsFollowTheZonesClocksAndCoverEachRoundOnce`

# Grace ran while the whole campus was cut off

**Found by** a model that tested the core.

**How it showed.** A source that was half a second behind when the outage began was given up, and its whole backlog refused.

**Cause.** The outage time ran from when most sensors had passed a round, even if most were then cut off.

**Fix.** While most sensors that have been reporting have no path, every wait starts again. The leader sees only relays, so sources that are cut off from relays that it reaches still use up their grace.

**Cost.** After such an outage, a segment that stays away is awaited for a whole `outage_s` more.

**Test.** `OutageTest.NoGraceRunsWhileMostAreCutOff`. The older test of the outage time had every sensor cut off, and so demanded this bug. It now cuts off the few, with the same times.

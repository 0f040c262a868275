# Bringing a sensor back from a round far ahead

**Problem.** A sensor's frontier only grew. Once the log had one row for round 5,000,000, every later lease of that sensor started
after it, also after `grove retire`. [Clients now refuse such rows](history-and-the-present.md), but old clients, old logs and
`--replay` still make them.

**Rule.** If a sensor stands past all that is credible when a new lease claims it, the lease starts at the present. The present is
the lowest safe start: rounds before it may have been published as complete, and an edit may add sensors from there on anyway.
Only one of these options was built each time, so there are no figures.

| the far cell must stay taken | why not |
| --- | --- |
| List its round as `reported` for the whole lease | The neighbours lose that round, or a whole replay's worth. The lease would also stand far ahead for credit, and be locked again by a lapse. |
| Leave the sensor out of that round's cover | The ledger could check it. But a lease of one sensor would have an empty cover, and a cover would be valid in many ranges. |
| The grant lists taken rounds for each run, and the relay sends those cells as skips | Chosen. The ledger sees an ordinary lease. Results know a skip beside a reading from supplements. A gateway counts the cells as filled, so it refuses before it acknowledges. |

| which cells are taken | why not |
| --- | --- |
| A set for each sensor, kept as partials come | In a fast replay partials overtake each other, so many look far ahead for a moment, and each would cost time for every sensor. |
| One set of the rounds that have any reading ahead of the present | Chosen. A sensor gets a copy of the part that it had passed when it is brought back. Two sensors that leapt may so cost each other a round. |

**Old logs.** Replay could rebuild the set, but a checkpoint of format 2 lacks it, and replicas that start from different checkpoints
would disagree. So the first entry of format 3 doubts every round up to the last reading, and the leader logs what its results index
shows before it grants anything.

**Traps.**

- An heir has acknowledged readings before its grant comes. If the leader's clock is behind, its own last rounds look far ahead, and
  would come back as taken. So an heir brings back only sensors that its gateway had not started.
- A sensor with a new id starts after its former one, which would have locked it again. It inherits the taken rounds instead.
- A source of 0.3.0 would call a dropped cell `saved`. It starts after the taken rounds, so it is freed only from skips.

**What stays closed.** Final rounds, which [only a replay](history-and-the-present.md#leaps-in-doubt) makes ahead of the clock.

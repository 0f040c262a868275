# The simulator misjudged two kinds of edit

- **Found by** a model, in 12,000 seeds of `sim_with_local_surveys`. Both were faults of the auditor.
- **The senders' pace** (seeds 1217 and 1670). One entry of a leader whose clock was behind looked like rounds that gain on the clock, so the
  auditor forbade an edit at the clock's round. It now compares two entries that are 3 s or more apart.
- **A new id after an edit of its metric** (18 seeds, such as 3632). It may take rounds from before the edit, which the auditor took for a sensor that
  goes back. It now demands what the promises do: none of those rounds is complete in its series, and no former id has spoken for it.
- **Left.** Seed 2810 leaves a replayed round open far ahead of the clock after an edit. It failed before these changes too, and is not traced.

# Grace ran while every source was cut off from its relay

**Found by** a model that tested the core.

**How it showed.** With all segments cut and the relays running, a source that was a round behind was given up after `grace_s`, and lost its backlog.

**Cause.** The leader knew only which relays it reached.

**Fix.** Each relay tells which of its segments have a source that answers, and the others count as cut off when the leader asks whether most are. While most sensors stand still, nobody is given up before that word could have come, which takes 6.7 s.

**Cost.** A message in wire version 5. If most sources die without a goodbye, the rounds that a straggler lacks stay provisional until they return or are retired. A shorter `grace_s` lasts 6.7 s while most sensors send nothing.

**Test.** `test_no_grace_runs_while_every_segment_is_cut`, `LeaderTest.NoGraceRunsWhileMostAreCutOffFromTheirRelay`. The new message shifted the simulators' draws, and `grove-sim-locality 143` then failed: bystanders waited 1.59 s. They wait 1.63 s with no trouble at all, since a tree with a twelfth of the rate gets a whole block of 256 rounds. The check now allows the same slack over a run of the same seed without trouble.

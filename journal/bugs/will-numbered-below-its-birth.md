# The death of a node whose will is numbered below its birth ended no hold

**Found by** a model that tested the connectors, with a node that imitates the numbers of Eclipse Tahu's Python library.

**How it showed.** The node's connection broke, and its value counted for all of `hold_s`.

**Cause.** A will with one of the 127 numbers before the birth's was passed over as an earlier session's.

**Fix.** The gateway asks for a rebirth. If the node is silent for 10 s, or comes back with another session, its holds end as of the will.

**Cost.** A living node that gets such a will, answers no command and is silent for 10 s loses its holds until its next values.
With a lateness under 10 s, the rounds that become final during the wait keep a dead node's value. To end the holds at once would do that to every living node
whose old will comes late. `test_a_will_numbered_below_its_birth_ends_a_hold_within_a_short_lateness` is expected to fail.

**Test.** `SparkplugHost.AWillNumberedBelowItsBirthIsADeathUnlessTheNodeAnswers`, `SparkplugHost.ANewSessionDatesTheDeathBackToSuchAWill`

**Later.** Part of what this entry leaves open could be decided after all. See `../copies-and-doubts.md`.

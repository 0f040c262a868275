# `first_open_round` named rounds that were not open

**Found by** a model that tested the core.

**How it showed.** A binding sender acknowledged readings as the manual allows, and they were in no result. After a restart in a
backlog, 46 of 187 rounds heard `saved`. After a source with a fast clock, 10 were `already_reported`.

**Cause.** It looked at the grant's frontier and starts. A source that has leapt past its backlog has rounds beyond the frontier,
which only the relay heard of, and a stray's rounds are listed apart.

**Fix.** The relay tells the source all of the lease's rounds before a Welcome. `first_open_round` lies past those, and past taken
rounds that the feed could reach.

**Cost.** A message in wire version 5. A live binding feed acknowledges nothing in the 10 minutes before a stray's rounds.

**Test.** `test_the_rounds_past_a_draining_backlog_are_not_open`, `test_the_rounds_that_a_stray_has_taken_are_not_open`

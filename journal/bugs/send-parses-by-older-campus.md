# `grove send` read values by an older campus than it sent them under

**Found by** a model that tested the connectors.

**How it showed.** It started during an edit of the resolution, and 21.5 was saved as 215.

**Cause.** The command and its client each read the campus.

**Fix.** It reads again until no edit has come between.

**Cost.** None.

**Test.** `test_send_reads_its_values_by_the_campus_that_it_sends_under`.

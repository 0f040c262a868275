# `last` ended after the newest reading

**Found by** a model that tested the clients.

**How it showed.** `--last 1h` was empty once a silent gateway had sealed later rounds.

**Cause.** With no reading in an open round, the span ended at the newest final round.

**Fix.** It ends at the newest round with a reading, or the newest final one with a reading.

**Test.** `Queries.LastEndsAtTheNewestReadingThoughLaterRoundsAreFinal`

# A restarted sender heard `saved` for rows that it had never sent

**Found by** the model that fixed [the first case](restart-hears-false-saved.md), and a model that tested the core.

**How it showed.** Under its old token a sender heard `saved` for other values, for readings that had been refused as `late` or
`beyond_horizon`, and for new live readings in the round of its restart. None was in a result.

**Cause.** Any round that the lease had passed was taken for saved. The collector cannot know better: x=1, y=2 and x=2, y=1 leave
the same log, and a digest for each source and round would undo the adding up.

**Fix.** The feed writes a digest of each row to a file before the row can leave. A round that an earlier run has passed is `saved`
only if the digests agree, and otherwise `unknown:expired`. A restart first removes the entries of rows that never counted, so no
later run believes them. The file is not synced, since a lost entry only leaves a verdict unknown.

**Not chosen.** `unknown:expired` for all that an earlier run has passed needs no file, but takes away the reason to restart under a token.

**Cost.** A digest for each row, and a write for each segment and poll if the program knows its token, as Python's always does. Up to 4 MB
a segment, until the goodbye. A restart without the file hears `unknown:expired` where it heard a true `saved`.

Two runs at once, or from two directories, are in [another sequel](twin-runs-hear-saved.md).

**Test.** `test_restarted_sender.py`

# An older `cells` file went unnoticed

- **Found by** a model that tested the fix for [an emptied one](emptied-cells-file-counts-twice.md).
- **Showed as** a retry that counted twice, after a copy of `cells` was put back without the rest of the spool.
- **Cause.** Nothing tied the two files together. An older `spool` beside a newer `cells` passed too, unless the collector had had more from it.
- **Fix.** The transaction that stores the pages also stores the size and checksum of the new snapshot, and of the one that a crash may leave in place.
  A log that begins with neither stops the gateway.
- **Cost.** One more checksum of each snapshot.
- **Tests.** `test_an_older_cells_file_is_noticed`, which failed before, and `SpoolTest.RefusesFilesFromDifferentCheckpointsUnlessACrashLeftThem`.

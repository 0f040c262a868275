# An edit from an old directory swapped spooled readings

**Found by** a model that tested the operator's tools.

**How it showed.** Two edits each added a sensor after the backup. After the restore, `grove apply` ran from a safe copy of the directory,
which gave them each other's ids. Once the version passed the gateway's, 40 of 40 spooled readings counted for the other sensor.

**Cause.** The gateway took any higher version of the campus, and its spool has readings by id.

**Fix.** It takes no version in which an id that it uses is missing or means another sensor, segment or scale. It logs why, and keeps its
spool. A second restore and an edit from the newest directory then deliver all of it.

**Not done.** Refusing the edit: the collector hears of the lost ids only once the gateway has connected, which may be later. Renumbering
the spool: batches in flight, cells, holds and pedigrees all have ids.

**Cost.** That gateway answers 503 for the segment, and rounds wait, until the operator has acted.

**Test.** `test_stale_directory.py`

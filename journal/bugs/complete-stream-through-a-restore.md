# A stream of complete rows missed rows after a restore

**Seen.** In random fault runs, one such stream ended with a 400, and another lacked a final row.

**Cause.** An event's id gave a round for each series' number, and a new series took the last of those. That assumed that numbers are
never taken back, and that an edit adds nothing to rounds that were complete. A restore breaks both.

| option | outcome |
| --- | --- |
| 503 for an id with too many series | Not built. It never ends if the edit is not applied again, and rows are still missed. |
| Go back to the backup's first open round | Not built. Every row since the backup would come twice. |
| Drop the undone series from the id | Not built. The usual restore adds them again, and their rows would come twice. |
| The id says which series it knows, and any other begins at the stream's start | Chosen. |

**Cost.** Ids are never a plain number any more. The Python client still gives `resume_from` if all series are level, but an older one gives `None`.

**What remains.** A query that names an undone metric or tag is refused. Changed rows and more than 16 undone edits were [fixed later](stream-keeps-rows-that-a-restore-changed.md).

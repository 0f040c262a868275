# A missing row moved a reading an hour early

**Found by** a model that tested the clients.

**How it showed.** Hourly rows of two sensors, or half-hourly rows of one, lacked a row of the first showing. There was no note.

**Cause.** A row without a partner was taken for the first showing, and another sensor's pair silenced the note.

**Fix.** Such rows are `refused:bad_time`. Placing them by their order was considered and dropped: the same bytes come from an export that was sorted
as text and lacks another row.

**Cost.** Up to an hour of one sensor's true rows is refused, until they are given offsets.

**Test.** `test_send_repeated_hour.py`.

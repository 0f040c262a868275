# Seconds of a wrong clock put an edit off for a day

**Found by** a model that tested the gateway.

**How it showed.** One reading went a day ahead. After a later edit, 50 of 50 readings counted in the old group.

**Cause.** A new seat began after all that the old one had taken. For unchanged sensors it began after the old lease's rows, which put off the next edit.

**Fix.** Cells and rows that no right clock could have reached are left out of that. The old seat keeps the cells as `ahead`, and the new one has them as
`taken`. **Cost:** none.

**Test.** `AReadingByAWrongClockPutsNoEditOff`

# A doubled row was saved an hour later

**Found by** a model that tested the clients.

**How it showed.** The copy took the place of the true reading in the second showing of the hour.

**Cause.** A time that came twice running always meant the second showing.

**Fix.** The survey of a file notes how each sensor passes each repeated hour. Where the rows step back, such a time is a copy. Only rows that all come in
pairs are read as pairs.

**Cost.** A file may be read once more. A stream stops at such a row, unless its sensor is hourly: there a copy still passes for the second showing.

**Test.** `test_send_repeated_hour.py`.

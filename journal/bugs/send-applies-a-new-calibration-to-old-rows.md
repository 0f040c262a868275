# `grove send` applied a new calibration to rows from before it

**Found by** a model, as a tester.

**How it showed.** A row of 21, dated before an edit gave its sensor `"scale": 2`, was saved as 42. A gateway counted 21.

**Cause.** The parser read every row by the newest campus.

**Fix.** A timed row goes by the former calibration of its time. To do so always would break the usual way to load history: a file stops and asks for a scale, the user
adds it, and all its rows are from before that edit. The campus cannot tell that from a new device. So the former one is the default only where it has surely been in use:
the directory has sent that sensor, or a stream meets the edit. Otherwise the command stops and names `--calibration`. Always to stop would end every cron job at each edit.
An error code refuses a row if it was one at the row's time or is one now.

**Test.** `test_former_settings.py`

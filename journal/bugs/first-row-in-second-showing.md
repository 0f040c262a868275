# A sensor that started in the second showing was saved an hour early

**Found by** a model that tested the fixes of streams. 0.5.0 has it too.

**Cause.** Other sensors' rows count only in a file that mixes sensors, and each look at the file learnt that anew, after that row.

**Fix.** A later look keeps what the earlier one has learnt.

**Test.** The export "second sensor starts in the second showing" in `test_send_repeated_hour.py`, as a file and as a stream.

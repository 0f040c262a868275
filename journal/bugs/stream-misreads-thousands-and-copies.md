# A stream misread 1.234 and a doubled hourly row

**Found by** the model that fixed [pipes](pipe-misreads-early-rows.md).

**How it showed.** Between commas, a stream saved 1234 as 1.234. A copy of an hourly row, in the hour that clocks repeat, was saved an hour later.

**Cause.** Both were guesses that only later rows can check, and that earlier fixes had left so that common streams would not stop.

**Fix.** A stream stops at an unproven `1.234` if 1234 would be a reading too, so temperatures such as 21.125 go on. In the repeated hour, a row with
the time and values of its sensor's last is `refused:bad_time`, and the stream goes on. Waiting for later rows was no way out, as they can take any
time. **Cost:** such streams need `--decimal point`, and an hourly sensor with the same value in both showings has the second refused. What this left is in [the sequel](streams-guessed-what-files-see.md).

**Test.** `thousands between commas` in `test_send_streams.py`, `test_an_hourly_stream_does_not_count_a_copy`

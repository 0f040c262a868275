# Streams and files still guessed at numbers and at the repeated hour

**Found by** the models that made the [earlier](stream-misreads-thousands-and-copies.md) [fixes](missing-row-in-repeated-hour.md), as what those left.

**How it showed.** A stream saved `1.234` where the file meant 1234, and a corrected 02:00 row an hour later. A file that showed the hour once had
it placed in the first showing, with a note. `Qualität`, `Temp/F` and `+1` under `utc` were passed over.

**Cause.** The first three were guesses, kept so that common input would go through. The rest were missing from lists.

**Fix.** A stream stops at any unproven `1.234`. In the repeated hour it keeps its rows back until the hour has passed, and places them with the code
that places a file's. A live row goes at once if the clock bears it out. An hour that a sensor shows once is `refused:bad_time`, unless other
sensors' rows or the clock place it. The three remarks now stop the command.

**Cost.** A stream whose first number with a mark is like `21.125` needs `--decimal point`. A file that begins, ends or has a gap in the repeated
hour has up to an hour of rows refused. A writer of old rows that waits for each verdict waits for ever in that hour, and gets a note.

**Left.** Words are still found by lists. To stop at every line and column that is not understood would stop most exports.
A stream's first early times get no leeway: only later times show that they bunch, a live row cannot wait for those, and with rounds of a second
a quarter of all times are early, so it cannot stop either. Such a reading counts in the round that holds its time.

**Tests.** `test_a_stream_places_the_hour_as_a_file_does`, `test_a_stream_does_not_take_a_correction_for_the_second_showing`,
`thousands out of range`, `shown once`, `test_what_a_file_says_in_other_words_stops_it`

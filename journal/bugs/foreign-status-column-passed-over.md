# A status column in another language was passed over

**Found by** a model that tested files and clients.

**How it showed.** Under `time,hall,Stav`, the row `99,chyba` was `saved`, with only a note that a column was left out.

**Cause.** A column was a status only if a list had its title, so every word that the list lacked failed towards a wrong answer.

**Fix.** The list now works the other way round. A column with no role stops the command at a word or a code, unless its title is known to be about
something else, or its numbers show it to hold measurements. A word that this list lacks only makes the command ask.

**Cost.** A file with labels, switches or a few small whole numbers under a title that is not understood now needs `--status-column none` or
`--ignore-column`. A stream also stops if such a column of measurements begins with a whole number of one digit.

**Left.** Codes under such a title pass if none in the whole file has one digit or is 192. To stop at those too would stop at every sensor that the
campus leaves out. A remark above the header, such as `Czas letni`, is free text: nothing tells it from a report's name, and the exports that must load
unedited all have such lines.

**Test.** `test_what_is_not_used_stops_the_file`, `test_a_stream_stops_at_a_status_that_is_not_understood`,
`test_one_status_column_that_is_named_does_not_hide_another`

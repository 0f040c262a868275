# An unknown zone in a title was read as UTC

**Found by** a model that tested files and clients.

**How it showed.** Rows under `Time (ET)`, `Time (Berlin)` or below `Timezone = Europe/Berlin` were saved 2 to 7 hours off. `01.02.2024` ignored
`--dates month-first`.

**Cause.** The earlier fix stopped only for a list of hints at zones, which can never be complete. Keys above the header did not end at `=`. Dotted
dates were among the unambiguous forms.

**Fix.** The list is now of what is harmless, such as formats. Any other remark stops the command at the first time that has no zone of its own. The
words for a zone count anywhere in a line above the header. `--dates` holds for dots. **Cost:** a file with an odd remark needs `--time-zone UTC`.

**Test.** `test_a_stated_zone_is_used_or_stops_the_file`, `test_options_and_own_offsets_settle_what_a_title_leaves_open`

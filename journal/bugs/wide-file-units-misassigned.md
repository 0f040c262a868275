# A column's unit or status went to the wrong sensor

**Found by** a model that tested files and clients.

**How it showed.** Seven layouts of wide files saved -6.67, 68 or a faulty 999 for 20, with exit 0.

**Cause.** A line of units above the header was cut to its first cell. Only titles that were equal byte for byte counted as several, and those always
went to the left, or to nobody.

**Fix.** A line of units is read by columns. Titles may end in a sensor's name or a copy's number, and all columns of units count as several. Whatever
is then unclear stops the command: units above that disagree or do not line up, or several columns that fit the values on their right better, or share
one on their left. **Cost:** such files need other titles, or `--unit`, `--unit-column` or `--ignore-column`.

**Test.** New cases in `test_send_formats.py`.

# Another import kept a unit and dropped a count

**Found by** a model that tested the clients.

**How it showed.** After `min (°C)` was corrected to `min (°F)`, 68 counted as 68 °C. A list with no column `count` left one sensor of 24.

**Cause.** The fields that a list gives were taken to include every count, and a unit only from its own column.

**Fix.** A unit in a title is given, and a count only by its column.

**Cost.** None.

**Test.** `test_stated_in_titles.py`.

# Lists of sensors and long rows escaped the limit on memory

**Found by** a model that tested the guards.

**How it showed.** Four lists of 400,000 sensors, or four pages with long tags, took a replica past 2 GB, where the limit is 256 MB.

**Cause.** Lists took no share of the limit, and were built whole as trees of JSON. Pages were reckoned at 256 bytes a row.

**Fix.** Lists of sensors, silent sensors, missing sensors and ages are written a row at a time, and wait for their share. Shares go by the campus's longest label, and a page ends with the round in which it has used its share. The web page did not follow `next_from`, so a chart could end early; it does now.

**Cost.** Fewer large answers are made at once. One round, or one list, that is itself over the limit is still made, alone.

**Test.** `test_a_list_of_sensors_keeps_to_the_memory_limit`, `test_a_page_of_long_rows_keeps_to_the_memory_limit`, `test_a_chart_has_the_windows_of_every_page`

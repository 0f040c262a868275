# The page and its CSV disagreed on a zone

**Found by** a model that tested the page and the status in Chromium.

**How it showed.** For six zones a day on the page was not the day in its CSV.

**Cause.** The page took offsets from the browser, and the replica from its own zone files.

**Fix.** The page gets the replica's offsets from `/v1/zone`, and uses them for every time.

**Test.** `test_a_day_is_the_same_in_the_page_and_its_csv`

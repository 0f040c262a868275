# A comma or an equals sign in the name of a tag broke queries

**Found by** a model that tested the page and the status in Chromium.

**How it showed.** With `wing, side` or `=building` in group_by, the table, the charts, `--group-by` and `--tag` failed.

**Cause.** Lists were split at every comma, and conditions at the first equals sign.

**Fix.** The longest name that the campus has is taken. Cost: a campus with the tags `a`, `b` and `a,b` reads `a,b` as the one tag.

**Test.** `test_a_tags_name_is_plain_text` in tests/e2e/test_web_truth.py.

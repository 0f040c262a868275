# The form moved a time in the repeated hour

**Found by** a model that tested the page and the status in Chromium.

**How it showed.** Show moved a start of 02:11+01:00 an hour back.

**Cause.** The fields hold no offset, and were always read again.

**Fix.** A field that was left alone keeps its time, also when the order of the two is checked.

**Test.** `test_the_form_keeps_a_time_in_the_repeated_hour` in tests/e2e/test_web_truth.py.

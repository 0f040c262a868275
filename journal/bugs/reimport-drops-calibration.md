# Importing again dropped settings

**Found by** a model that tested files and clients.

**How it showed.** With another letter case or Unicode form, `scale`, `offset`, `extremes` and `hold_s` vanished, and a sum of 40 became 221.5.

**Cause.** The merge matched names byte for byte.

**Fix.** The imported names of sensors, metrics, segments, relays and gateways, and tag values, first get the campus file's spelling. Matching alone would have kept the settings, but made new sensors and series. **Cost:** a change of case has to be made in the campus file.

**Test.** `test_a_new_import_keeps_the_spelling_and_the_settings`

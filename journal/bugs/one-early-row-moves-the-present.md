# One early row moved everybody's present

**Found by** models that tested wrong clocks.

**How it showed.** A row dated 50 s ahead made those rounds final, used up others' grace, barred its sensor's next source, and put off added sensors.

**Cause and fix.** See [the decision](../no-sender-is-the-present.md). **Cost:** on a campus that goes by the clock, a replay of a minority stays
provisional until the clock gets there.

**Test.** `test_strays.py`, `test_an_early_sender_puts_off_no_edit`. The test of the grace sent bare round numbers, which are a replay by the manual.
It now calls `round_at`, and fails so without the fix.

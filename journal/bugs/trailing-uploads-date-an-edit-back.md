# Uploads that trailed the clock dated an edit back

**Found by** a model that tested the dating of edits.

**How it showed.** Readings from before a change of tenant counted for the next one, whose token read them. Where the edit had its right date, they were refused.

**Cause.** Only senders within a second of the clock showed that a campus was no replay. And a new id had no rounds before its edit.

**Fix.** Dated sources say so, and others may keep pace at any distance. A new id takes its former one's open rounds, in their series.
See [the decision](../no-sender-is-the-present.md). **Cost:** rounds wait up to `grace_s` for a moved sensor's sender.

**Test.** `test_edit_dates.py`, `PresentTest.ASendersRoundsBeforeEditsWaitForItAndKeepTheirSeries`

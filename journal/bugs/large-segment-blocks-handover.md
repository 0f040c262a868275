# A large segment could not hand over

**Found by** a model that tested the gateway.

**How it showed.** 24,000 held Sparkplug metrics made the goodbye too large.

**Cause.** Nothing bounded the bad values in a bequest, and the limits of its parts added up to more than a frame.

**Fix.** Runs of bad values get a share of the bequest, as reports do, and the rounds of those that are left out are closed. A relay's limit on a frame is now the sum of the parts' limits. A spool that 0.4.0 left wedged makes its goodbye anew, and so recovers. The goodbye is still one frame, so it takes its time on a thin link.

**Test.** `tests/e2e/test_holds_through_changes.py`, `test_an_edit_ends_after_many_bad_values`

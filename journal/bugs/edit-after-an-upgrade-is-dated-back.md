# An edit just after an upgrade was dated back

**Found by** a model, as a tester.

**How it showed.** On a campus with no gateway, a change of tenant between an upgrade and the next upload took effect at the last upload. The new tenant read the former one's rows.

**Cause.** Earlier logs do not say whether senders go by the clock, so a converted one passed for a replay.

**Fix.** The converter compares each sensor's last round with the time at which it came. One that was not ahead, and was nearer to the clock than to the log's start, is live.
A fixed limit on the lag would miss daily uploads, and no limit would take rounds 0, 1, 2 of a trial for live.

**Test.** `test_just_upgraded.py`

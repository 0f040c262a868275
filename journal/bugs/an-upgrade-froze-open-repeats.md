# An upgrade froze the open repeats of 0.7.0

**Found by** a model, as a tester.

**How it showed.** A logger's flush within the lateness was refused whole, and 44 of 48 final rows kept a stale value.

**Cause.** The converter closed each timeline up to its last repeat, since only it could make amendments.

**Fix.** The timelines stay open, and the spool turns any change of a repeat in the old rounds into amendments. Late readings of those rounds go as amendments too, so they count under the id that their round expects.

**Cost.** No waves for one lateness after the upgrade. The repeats of a sensor's former id still stand.

**Test.** `test_upgrade_troubles.py`: `test_late_values_replace_the_repeats_of_0_7_0`

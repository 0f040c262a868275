# An upgrade froze the open repeats of 0.7.0

**Found by** a model, as a tester.

**How it showed.** A logger's flush within the lateness was refused whole, and 44 of 48 final rows kept a stale value.

**Cause.** The converter closed each timeline up to its last repeat, since only it could make amendments.

**Fix.** The timelines stay open, and the spool turns any change of a repeat in the old rounds into amendments. Late readings of those rounds go as amendments too, so they count under the id that their round expects.

**Cost.** No waves for one lateness after the upgrade. The repeats of a former id are amended too, if it had the same metric. With another scale a withdrawal would need the old steps, so those rounds stay closed and a late value gets no success.

**Left.** After a backup, an edit, a restore and then the upgrade, late values of a renumbered sensor go to `undelivered.csv`. 0.7.0 dropped its record of deliveries at the new id, and the log has only the series' sum, so neither says which repeat to withdraw.
The same spool fits a backup from before a late value came, and one from after.
A converter that stopped would gain nothing: run on under 0.7.0, the stored sample keeps the stale repeat too.

**The safe side.** 0.9.0 itself answered 204 to further late values of those rounds, and then listed them. Once the gateway has heard the restored log, they get no success.
`test_no_success_for_a_late_value_whose_repeat_is_not_known` failed before.

**Test.** `test_upgrade_troubles.py`: `test_late_values_replace_the_repeats_of_0_7_0`, and `test_a_late_value_replaces_a_repeat_from_before_an_edit`

# A second edit took a new unit back

**Found by** a model that read the fix of [an earlier bug](restart-after-an-edit-misreads-late-values.md).

**How it showed.** A sensor went from W to kW while its relay was down, and then anything else was edited. A late 2 kW from between the edits got 204, and was final as 2 W.

**Cause.** A reading in a former id's seat is read by the new unit if it is stamped after the gateway followed the edit. There was one such time for all sensors, and each edit moved it.

**Fix.** A primary keeps in memory when each sensor's meaning changed. The journal's note moves only at an edit that changes an id there.

**Two cases that look alike.** A new primary has only that note. If the note is of a later edit than the one that ended the seat's unit, an earlier stamp may lie on either side of the first edit. Such a reading is refused.
So is one in a unit that came and went within one seat. A time for each sensor in the journal would end the first refusal, but needs a new format.

**Cost.** Those refusals, which also meet readings that were in the former unit.

**Test.** `test_late_readings_through_edits.py`

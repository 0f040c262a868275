# A dry run left out a changed calibration

**Found by** a model that tested the operator's tools.

**How it showed.** It listed nothing for a new `scale`, and passed the removal of a segment that the real run refuses.

**Cause.** The summary did not compare calibrations, and only the collector checks a segment's leases.

**Fix.** Calibrations are compared. The removal is still open.

**Cost.** None.

**Test.** `test_dry_run.py`, and one in `test_known_issues_guards.py`.

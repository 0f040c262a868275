# A dry run left out a changed calibration

**Found by** a model that tested the operator's tools.

**How it showed.** It listed nothing for a new `scale`, and passed the removal of a segment that the real run refuses.

**Cause.** The summary did not compare calibrations, and only the collector checks a segment's leases.

**Fix.** Calibrations are compared. A dry run asks the collector for the binding leases of each removed segment. The status, which I tried first, lags behind a
new lease.

**Cost.** None.

**Test.** `test_dry_run.py`

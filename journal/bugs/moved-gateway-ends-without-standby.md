# A moved gateway ended before its successor stood by

**Found by** two models that tested the operator's tools.

**How it showed.** A gateway got another `host`, and both bundles were installed at once. 33 of 208 timely readings were in no
result, and a held sensor was missing from every later round. A segment that an edit gave to another gateway fared likewise.

**Cause.** A goodbye keeps rounds open only for a standby that the collector already knows.

**Fix.** A lease with no heir says no goodbye while the campus names another gateway for its sensors, until the collector reports a
standby. A gateway does not know its own name, so `grove install` leaves a mark on its machine: with that, every gateway of the campus is
another. The mark also resumes the handover after a crash. Serving on while it waits was rejected, since a successor on the same
machine needs its port.

**Cost.** From the old machine's install to the new one's, nothing takes the readings and no round becomes final.

**Test.** `test_moved_gateway.py`

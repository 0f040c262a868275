# Smaller faults of the page

**Found by** a model that tested the page and the status in Chromium.

**How it showed.** A mean printed as -0.000, `#last=2h` silently showed 5 minutes, `#zone=europe/brussels` broke the charts, and captions overlapped.

**Cause.** Rounding kept the sign. An unknown span fell back to the default. The browser takes a zone in any case, and the server does not. The times
under a narrow chart had no limit on their width.

**Fix.** The sign goes, the span is named as a problem, the zone is respelled, and the times share the room.

**Test.** One for each in tests/e2e/test_web_truth.py.

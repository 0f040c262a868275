# A Sparkplug change with an older time was misplaced

**Found by** a model that tested the connectors.

**How it showed.** After a node's clock went back, its older value stayed held. A tag that was born stale and turned good counted in all its stale rounds.

**Cause.** A change that was stamped before its birth was moved to the birth, unless it was also sent before.

**Fix.** The sequence decides: a change that is stamped before the last one counts from its message's time. If that is earlier too, it begins the hold anew.

**Cost.** None.

**Test.** The two tests of a change in `test_doubted_devices.py`.

**The first fix was incomplete.** A message's second change was put a microsecond after its first, and the third then took that for a clock that had gone back. The message's time is now compared with the last stated one.

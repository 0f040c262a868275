# The audits `doors` and `gateways` starved their own senders

**Found by** CI.

**How it showed.** CI refused a landing with "no progress" from both. At a load of 100 to 150, `gateways` failed here too: its HTTP writers went from 3 to 60 rounds behind, and then had most readings refused as late. The same gateways answered MQTT in 40 ms throughout, and syncs took 0.4 ms.

**Cause.** Grove was not at fault. A segment's five devices took turns on one connection, so each answer had to come within 25 ms. It took 28, mostly in waiting for the interpreter lock, which all devices and readers shared: they needed 0.63 of a core while calm. In `doors` a writer sent a backlog round by round, and took a first 400 for a lost answer, so it dropped the verdict that it then waited for.

**Fix.** Each segment's writers have a process, and each device its own connection. Their messages, times and seeds are the same. The writer of `doors` sends a backlog in one request, and a refusal is an answer, which the judge still counts as a breach. A failed audit prints its story, its logs, its share of a processor and how far each segment has come.

**Cost.** None. No limit was raised.

**Test.** `test_audit.py`, pinned to few cores beside builds.

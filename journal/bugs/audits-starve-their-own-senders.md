# The audits `doors` and `gateways` starved their own senders

**Found by** CI.

**How it showed.** CI refused a landing with "no progress" from both. At a load of 100 to 150, `gateways` failed here too: its HTTP writers went from 3 to 60 rounds behind, and then had most readings refused as late. The same gateways answered MQTT in 40 ms throughout, and syncs took 0.4 ms.

**Cause.** Grove was not at fault. A segment's five devices took turns on one connection, so each answer had to come within 25 ms. It took 28, mostly in waiting for the interpreter lock, which all devices and readers shared: they needed 0.63 of a core while calm. In `doors` a writer sent a backlog round by round, and took a first 400 for a lost answer, so it dropped the verdict that it then waited for.

**Fix.** Each segment's writers have a process, and each device its own connection. Their messages, times and seeds are the same. The writer of `doors` sends a backlog in one request, and a refusal is an answer, which the judge still counts as a breach. A failed audit prints its story, its logs, its share of a processor and how far each segment has come.

**Cost.** No limit was raised. A crash can leave one message unanswered for each device, where it was one for each segment. A model that had not written the change found that its first form excused the whole backlog after a refused connection, which is mended.

**Test.** `test_audit.py`. Three `doors` on one busy core, with 0.07 of a core for each interpreter, failed with CI's very message before. They still fail, but say which sender is behind: there even the Python client gets only 3 calls a second.

# Leads on the spool, edits and handovers

Models had read these from the code, or seen them once.

| lead | outcome |
| --- | --- |
| A stalled disk, a backlog that comes newest first, both clocks behind | [Reproduced and fixed.](sealing-passes-waiting-senders.md) |
| SIGTERM to a standby just after a handover | [Reproduced and fixed.](stopped-standby-ends-bequest.md) |
| An old copy of a spool, put back after an edit, stands by for ever. | [Reproduced and fixed.](old-spool-stands-by.md) |
| A record's 32-bit length overflows after a restore. | By the code, a lease that the restored log lacks is carried over unpacked, in one record, which passes 2 GiB at some 70 million readings. Such a write now stops the gateway before it damages the file. Not run, and the unpacking stays. |
| An `undelivered.csv` over 1 GiB | It is [copied in pieces](retirement-unpacks-whole-spool.md) now. Not run at that size. |
| A backlog at under twice the clock's pace | It is [awaited from 1.25 times](second-backlog-refused-late.md). A slower one cannot be told from a slow clock. |
| Held values between two leases, and a second edit | [Fixed earlier.](second-edit-drops-parked.md) |
| A moved sensor's readings while its old lease is slow to leave | By the code, they count under the old id until it leaves, and are then parked or get 503. Not run again. |
| Retry proofs dropped at a handover | The [newest that fit](handover-blocks-thin-link.md) go. An older retry is refused, and counts once. |
| Two standbys split the segments. | The one with the first segment wins. No seed of the gateway simulator is known to fail so. |
| A goodbye blocks a thin link past `grace_s`. | Its proofs are bounded by the link, but its cells and sessions are not. Not tried. |
| A gateway that is inactive at its removal keeps its spool. | By the code it does. Its lease stands, so rounds wait and nothing is lost, and it delivers once its unit is started. |

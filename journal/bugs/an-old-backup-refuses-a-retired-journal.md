# A restore refuses what a retired gateway had delivered

**Found by** a model that tested the operator's tools, in random runs of upgrades, retirements and restores.

**How it shows.** A gateway was upgraded from 0.7.0, took readings, was retired and returned. A backup of 0.7.0 was then restored, and its readings from between
the upgrade and the retirement were in no result. With one host and one segment they were listed in `undelivered.csv`. With two hosts, two segments and edits,
most were not even listed, in 2 of 2 runs. With a backup from after the upgrade, that second run lacked ten rounds from before the retirement, and listed them.
The simple case passes with such a backup.

In another run, readings that a retirement had listed in `undelivered.csv` counted after a restore. That was seen once.

**Cause.** Not traced. The log shows that the former journal offers its readings, and that the collector answers `refused:retired`.

**Open.** No fix was tried. `SeatBook::revive` reopens no converted lease, which by a reading of the code explains the simple case. A further guess: an earlier release's lease in the backup is not matched with the converted one that was retired.

**Test.** `test_a_backup_of_0_7_0_gets_what_a_gateway_took_before_its_retirement` is expected to fail. It has only the simple case.

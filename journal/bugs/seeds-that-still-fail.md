# Seeds that still fail

These bugs of `grove-sim-gateway` are traced, and open. None was tried on real processes. A change of a message gives a seed another story, so replay each on its commit.
They pass on later ones by chance. Seeds that fail on 0.7.0 follow below.

| seed | commit | what happens | cause |
| --- | --- | --- | --- |
| 1025131 | ec8ef26 | Acknowledged readings of a moved sensor go to `undelivered.csv` after a restore. | The backup is from before the move, and has rows ahead of the clock. The gateway is told to hand over, and its old lease ends before the edit is applied again. That seals the rounds in which the new id has readings. |
| 111257 | 3fbeffb | Rounds wait after a restore until `grove retire`, and readings stay parked. | The backup has a lease that was handed over since. Its holder has seen a successor, and so does not end it. The successor lost its grant in a crash, and has no proof. |
| 1052977 | 3fbeffb | A restored replica stops, and asks for its data directory to be moved aside. | It had no entry of the new history when retention cut the leader's log. It cannot tell that its own entries are the backup's. |
| 1062654 | ec8ef26 | A held sensor is missing from a round, after a value that got no success. | Just after a takeover the settled clock is behind, so an overdue value passes for a timely one. Its round has a repeat that stands, so it is refused and ends the hold. |

Of seeds 1 to 100,000 on d9c7e54, seven failed. One more mend then changed the story of 58631. The others still fail, and five are in `test_simulated_targets`, expected to fail.
Their stories were read, but they were not traced. No seed is known that shows the fault of 111257.

| seeds | what happens | on ec8ef26 |
| --- | --- | --- |
| 54070 | A sensor moves after the backup. Its late readings are acknowledged in the restore's outage, and then expire. | fails |
| 56010 | A gateway is retired after the backup, and binds again after the restore, as its successor hands over. An acknowledged reading is in no result. | fails |
| 10782 | As 1052977. | fails |
| 57003 | A complete row is so no longer. | fails |
| 14208, 40133 | Just after a takeover a held value is refused as late, and later rounds are empty. It looks like 1062654. | pass, and fail from 1d9ec3f at the latest |

**Considered for 111257.** A successor could store a proof before each claim, which costs a round trip and a sync for each segment of a takeover. Ending the lease without
proof could lose the readings of a successor that is only away. Neither was built.

**Rates.** Of seeds 1,000,000 to 1,094,999 on ec8ef26, 11 failed. Those that are mended are tests in `tests/sim_gateway/CMakeLists.txt`. Seeds 3,000,000 to 3,019,999 pass on 3fbeffb.

Of seeds 1 to 100,000 of `grove-sim` on cb2e956, four failed, each because a new sensor joined rows that had been complete. They pass on ce593d7, as do seeds
100,001 to 105,000.

**The auditor.** Seeds 615299 and 1062811 pass because the auditor now takes a seal that does not trail to stand at its lease's first start. A model that did not write
that change judged it tolerable, but looser than before: no planted bug shows that it still catches a successor which closes open rounds.

# Seeds that still fail

These seeds of `grove-sim-gateway` fail on ce593d7. A change of a message can shift them, so replay them on that commit. None was tried on real processes.
About one new seed in 10,000 fails.

| seed | what happens | known |
| --- | --- | --- |
| 111257 | Rounds wait after a restore, and readings stay parked. | The backup has a lease that was handed over since. Its holder has seen a successor, and so does not end it. The successor's grant was lost in a crash, so that has no proof. `grove retire` should end the wait. |

Of seeds 1 to 100,000 of `grove-sim` on cb2e956, four failed, each because a new sensor joined rows that had been complete. They pass on ce593d7, as do seeds
100,001 to 105,000.

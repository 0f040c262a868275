# Seeds of the gateway simulator that still fail

Of seeds 1 to 100,000 on 70e83b3, six fail. Any change of a message shifts them, so replay them on that commit. None was tried on real processes.

| seed | what happens | known |
| --- | --- | --- |
| 47769, 63347 | An acknowledged reading is in no result. | Both have a restore. Not traced. |
| 66836, 81778 | The last rounds do not become final, or a spool does not drain. | Not traced. |
| 2168 | Timely readings are refused. | A goodbye with no successor, under a clock an hour ahead, closes 2 s of future rounds. |
| 19697 | The simulator's roll throws. | After a restore the ledger takes a supplement under a token that the roll lacks. Which of them is wrong is not known. |

On earlier commits, seeds also failed where Sparkplug data was refused after a handover, so that an older value stayed held. No fix was aimed at that.

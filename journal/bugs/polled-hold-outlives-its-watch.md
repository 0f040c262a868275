# A polled value was held while nobody watched its device

**The fault.** A held Modbus or BACnet value rests on polls, which would show a change or a death. After a sole gateway was killed, stopped or
frozen, it filled the whole outage with the last value, up to `hold_s`. `tests/e2e/test_polled_holds.py` failed in all three cases.

**Options.** Only the last was built.

| option | for and against |
| --- | --- |
| Cap every polled hold at its period and a timeout | It needs no state, but leaves gaps on a slow bus that is being watched, which `hold_s` is there to bridge. |
| The input ends its holds when it begins to poll | It races with the seal, and misses a freeze and a restart without `--bacnet`. |
| `HoldKeeper` ends them at the next poll's time whenever `Sealer` awaits senders | Restarts, takeovers, freezes and a full spool all pass through that one call. No stored layout changes. |

An outage that is over before the next poll is due leaves no gap, which the test checks too. A sensor counts as polled by its tags.

**What that missed.** Ten more kinds of outage on real processes found three. Each has a test that failed first.

| case | rounds filled | cause, and the rule now |
| --- | --- | --- |
| `poll_s` is edited from 0.5 to 600 during the outage. | 82 of 82 | The hold was ended by the new period. An edit of the period now ends it by the old one. |
| An edit removes the sensor's polling tags. | all, up to `hold_s` | The same rule. An answer that was still on its way counts in its own round only. |
| A BACnet answer waits out a freeze of 8 s, within its timeout. | 81 of 81 | It was taken after the holds had been ended. A polled value from before an interruption now ends as they did. |

A freeze of under three of the sealer's steps, at most 3 s, is not told from a busy machine. It is bridged like a slow answer.

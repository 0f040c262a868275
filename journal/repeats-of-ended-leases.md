# The repeats of a lease that has ended

**Problem.** A gateway shows a held value's repeats ahead of its seal, and withdraws some when it hands the sensor over. A backup can have the repeats and lack the withdrawal.
The collector settled such repeats as soon as their lease ended. If the giver had dropped its lease, or was retired in the backup, the repeats then kept rounds in which the
successor had acknowledged readings. An earlier fix covered only a retirement after the restore, by passing it off as one of the lost log.

| option | verdict |
| --- | --- |
| Withdraw all unsealed repeats when a lease ends. | Every ordinary retirement would take a lateness of held values out of results that had shown them. |
| Pass off more kinds of ending as the lost log's. | The backup's own retirement happened before anybody knew of a restore, so no such mark can be set. |
| Withdraw settled repeats from the store. | Blocks give nothing back, and extremes cannot be undone. |
| Leave unsealed repeats as previews until their rounds are final. | Chosen. It is one rule for every ending, and the special retirement is deleted. |

The book of repeats already had such a state for leases that a restore may revive. It now settles a dormant lease's repeats as finality passes them.
The ledger lets a successor's handover end a repeat unless the giver had sealed it, or its row has been complete.

Two more faults came to light while I wrote the rule down. A successor could end a dormant repeat in a row that was complete. And if the sensor had moved to another segment,
its former series became complete while the successor was still awaited. An awaited gateway now holds back every series that one of its sensors has had.

0.9.0 settled these repeats at once, and its checkpoints must not be read by the new rule, or a round would count twice. I first wanted the converter to raise the seals of ended leases.
That could have made such a lease revivable, so the checkpoint has one more number instead: the round before which those repeats lie.

My first version also left the repeats of an ordinary handover open, since a lease's last seal need not reach the log. Three of 20,000 seeds showed that, as rounds that the simulator had not waited for.
A lease whose own journal has told the log its end is settled at once again, and the simulator now waits for previews too.

**What no fix can reach.** A backup can have the row as complete or final, because a person retired the giver in that history and nothing else was awaited. It takes a second history,
in which the giver came back and handed over at an earlier round. A restore reopens no complete row, so the successor's reading of such a round is listed in `undelivered.csv`, and nothing counts twice.

**Cost.** After a retirement, readers add up to one lateness of repeats from memory, as they do for any running gateway.

**Tests.** `ForgottenWithdrawal` in `tests/ledger/forgotten_handover_test.cpp`. The random models in `repeat_book_test.cpp` now let finality pass after the lease's end, a few rounds in each entry.

# Seats that come back late after a restore

Sweeps of the gateway simulator found these, and a model traced them. None was shown on real processes.
Any change of a message gives a seed another story, so each cause is pinned by a scripted test.

## A complete row became incomplete again

Three ways had been mended one by one, and two more turned up. In seed 2000000785 of 2fbe6dae, a journal that a person had given up reported late, and its seat began inside complete rows.
In seed 2000015968 of e0f855e8, such a journal's lease had to wait, and every series of its segment fell back to where it stood at the restore.

One rule now covers the kind. After a restore, the ledger notes how far each series is complete before each command that can add a wait.
No offer, seat or wait begins before that round. `ReplacedLogsTest.NorDoesTheSeat…` and `NorDoesOneThatMakes…` failed without it.

- **Dropped: only keep the mark from falling.** The late seat could then change a row that is shown as complete.
- **Dropped: ignore empty seats.** That mends the first seed, but not a seat with readings, and not the second seed.
- **A wrong guess.** The rule first covered leases of 0.7.0 too, and `test_upgrade_after_changes.py` then lacked three acknowledged readings.
  A converted log can show rows as complete although nobody has given their gateway up. There the readings come first, so such a row could still reopen. [That has since been mended](old-leases-reopen-rows.md).

## A seat came back with a later start, and lost a reading

This was seed 4347 of cebdf8e8. A journal had ended a seat at round 14, delivered it, dropped it, and got a new seat from 14.
The backup had the first seat as open, with empty rows up to 18. The ledger ended it at 18, and moved the second seat there.

The journal's later seats, and a successor's [handovers](empty-rows-bar-a-successor.md), now say where a dropped lease ended. The tests are `ForgottenHandover.NorIfTheGiverHasDropped…`.

## A repeat took the round of a successor's reading

This was seed 2000015975 of e0f855e8. After a restore, the giver was retired before its successor had reported. That settled a repeat which the lost log had withdrawn.
Such a retirement now counts as one of the lost log, which keeps the repeats open until their rounds are due. The test is `ForgottenHandover.ButARetirement…`.

## A repeat and a reading counted in one round

The fix before this one let seed 2000059410 deliver across a gap. The journal had dropped the withdrawal of a repeat that the backup showed, and still had a later reading of that round.
A gap withdrew only the repeats that were not yet shown. It now withdraws all that are not sealed. The person has accepted the loss of those rounds by then.
`RepeatBook.EachRepeatCountsOnce…` demands that.

## Rounds waited for ever for an offer that nobody fetched

In seed 2000046146 of e0f855e8, a gateway lost one of its sensors while a restore withheld offers. It lacked no seat, so it stopped asking.
The collector then made it an offer all the same, probably for a late copy of its last report, and rounds waited for that.
A gateway now asks for as long as its running lease has a seat that has ended. The seed passes with that, but no scripted test pins it yet.

## Faults of the simulator

- About one seed in 3,000 took minutes, because the contract explained all series of a round in one search. It now takes one row at a time, which is stricter too.
- In seed 304095 a host heard of a restore while it was exiting, and the operator did not start it again.
- The planted bug `delivered_lease_not_replayed` now shows as a gap before any reading is missed, so its test expects that too.

## Open stalls

None of these loses a reading. All fail on 4b35613f, and are read from their stories only. [They were traced later](stalls-after-restores.md).

| seed | what happens | likely cause |
| --- | --- | --- |
| 2000015968 | Rounds wait for a retired journal that reports late. Before the first fix above, this showed as a reopened row. | A binding sender has one of its lease's sensors, so the lease waits for ever. |
| 2000014112 | `grove retire` refuses a lost gateway's segment, while sensors are unheard. | A serving gateway that once asked for that segment passes for the one that is meant. |
| 24267 | A host refuses its spool as too old. | Its journal held no rounds, and the other member left before this one had caught up. |
| 2000007479, 2000034117 | Only spares are left of a journal whose retirement a restore has undone. | The simulator's operator does not run `grove retire` again. |
| 2000033961 | The operator's retirements do not end. | It is not traced. |
| 2000084189 | A sensor that has moved back to its first gateway gets no seat there. | It is not traced. |

## Seeds that were run

| code | seeds | failures |
| --- | --- | --- |
| e0f855e8 | 17,000 | One stall, and one seed that took minutes. |
| with the first two fixes | 23,000 | The repeat in a successor's round, and two stalls. |
| with the third | 50,000 | The repeat beside a reading, three stalls and the refused spool. |
| 4b35613f | 31,000, of which 17,000 always restore | One stall, 2000084189. |

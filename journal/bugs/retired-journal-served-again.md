# A retired journal served again, and a gateway sealed its successor's rounds

## Seed 8074943 of the gateway's simulator

**The story.** A gateway took a late reading of round 64, which was to ride in row 65. It lost power before it had acknowledged that, and a person retired it.
It came back, ended its rows at 65, and listed the reading in `undelivered.csv`. A restore then undid the retirement, and the host restarted.
The same journal got new seats, and the broker delivered the message again. The journal could prove that this was a retry, and gave it a success. So the reading was first acknowledged
after it had been given up.

**The wrong guess.** We suspected `close_retired`, whose seats may end a round after its rows. A breakpoint showed that both ended at 65. Nor was the reading early: round 64 began at 5.9 s.
The `refused:duplicate` that the guess did not explain has no cause in its line, which marks a proven retry. That was the clue.

**The cause.** The design already said that a host which has heard of its retirement begins a new journal, whatever a restore does. But the host knew it only in memory.

| option | verdict |
| --- | --- |
| Keep the retirement in the journal. | Chosen. It covers every proof of a retry (recent readings, whole requests, a broker's receipts), since a new journal has none. It also covers a standby that takes over. |
| Forget the proofs when readings are given up. | Three kinds of proof would each need it, and the next kind would be missed. |
| Prolong the ended lease over all that it had taken, so that a restore delivers everything. | It would save readings that the person has given up and that are in `undelivered.csv`. But a successor may have counted the untimed ones in other rounds. Not built. |

A journal that 0.9.0 wrote has no such note, but it has the one that lists what was given up, which now counts too.

**Test.** `SeatKeeperTest.ARetiredJournalServesNoMore…` failed before.

## Giving up only some sensors

[The fix for a gateway that leaves](../seals-that-ride.md#an-old-bug-that-rides-brought-out) left this untested, and it was real. With one sensor idle since round 41 and three full up to 102,
a gateway that gave up the idle one sealed to 102. So did one that gave up the whole segment and kept another. The successor would have refused 61 rounds of timely readings, which a broker then drops.

The rule is now about seats and not about leaving: no round past a ceded seat's end is sealed for being full. By itself that would keep the lease open for the whole lateness, and all finality with it.
So a lease now also closes once its seats are full, sealed or not. `GivingUp.NoRoundIsSealed…` failed before in both cases.

## A merger's mixed write

A write waited for the collector's next answer only if all its sensors were another's, because the answers came a second apart. Now the write makes the uplink ask at once, at most every 50 ms, so any such write can wait.
It costs a writer whose sensor stays with a neighbour one round trip. The answer must be to a question from after the write came: the old test took any sign of life from the collector for an answer.
With no answer in the last 3 s the uplink is out, and nothing waits. `Merger.AWriteWithOwnSensorsToo…` failed before.

## Seed 2020031110 of 48c9e276

Of 100,100 new seeds, one lacked an acknowledged reading. A frozen gateway was retired, came back, put its journal aside and began another. Its machines were then switched off, the collector was restored,
the second journal was retired too, and the machines were wiped. Rounds became final without what the first journal had delivered after the backup, and nobody was asked about that journal.

**The cause.** The ledger noted that a retired journal had *returned* only when it reported a lease. This host gave its leases up on the answer to its own question (`give_up_out_of_reach`), and so never reported one.

**The fix.** The ledger also notes the return when a member with a copy asks about a retired journal. The answer waits for that entry, so no host puts its copy aside before the log knows of it.
Noting it only for a primary would have missed a member that asks once and is switched off again.

**Tests.** With only this patch on 48c9e276, the seed holds every promise. `Remnants.RoundsWaitForOneWhoseMemberHasOnlyAskedAboutIt` replaces the seed's expected failure, which had begun to pass by chance once other changes moved the draws.

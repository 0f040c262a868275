# Failing seeds around restores and retirements

Models traced these. A change of any message gives a seed another story, so each cause is pinned by a short scripted test. Only the first was also shown on real processes.

## Seeds that failed on 0.9.0

| seed | what happened | cause | fix and test |
| --- | --- | --- | --- |
| 359249 | A complete row became incomplete. | After a restore that knew no gateway, a regrouped sensor's new id was offered from round 0. Its series was complete up to the edit. | The offer begins at the edit. `ReplacedLogsTest.AnOfferForASensorThatWasRegrouped…` |
| 341295, 9715856 | An acknowledged reading was missing. | The simulator left out a flag of the restore, so a sender took a gateway's rounds. | [The real operator](../the-simulators-operator.md). `ReplacedLogsTest.WithNoLogToRead…` |
| 393220 | Rounds waited for ever. | The simulator's operator did not start a host that had exited while the replicas were down. | It starts each host until that has heard of the restore. |
| 9724694 | `grove retire` refused for ever. | It took the sensors' earlier gateway for the one that was meant, and that was alive. | That is the known issue of a lost successor, and was mended with it. |
| 9727555 | A gateway took no readings any more. | It had heard of its retirement, and waited for a new journal. A restore undid the retirement, so the collector told it to stay. | The host says that it was retired, and gets a new journal. `JournalsTest.AHostBeginsANewOne…` |
| 9728621 | A host refused its spool as too old. | A primary with no seats left for another journal. The collector made its partner the only member, whose disk had just gone back. | The journal ends with its primary. `JournalsTest.OneThatItsPrimaryHasLeft…` |
| 331688 | A host that was told to leave never exited. | It had been made a member just as its primary left, and waited for that one's copy. | The collector tells a waiting member that its journal holds no rounds, and strikes it off at its goodbye. `Host.AMemberWhosePartnerIsAway…` |

## Seeds that the real operator found

| what happened | cause | fix and test |
| --- | --- | --- |
| A complete row became incomplete, as in 359249. | The first fix covered only a sensor whose former id still had a seat. Here that seat had come back and ended before the offer. | No offer begins before its id's edit, unless the edit gave it that round. `ReplacedLogsTest.NorDoesOne…` |
| A complete row became incomplete at an edit. | A restore awaited a gateway, and the edit gave a complete series a sensor in its segment. The series fell back to where it stood at the restore. | Every edit after a restore notes how far each series is complete. `ReplacedLogsTest.NorDoesASensorThatIsAdded…` |
| A courier gave up with "this spool is older". About 1 in 2,000 seeds with restores. | Its first report knows no history, so the answer had the log's serial. That is higher if the other copy went on. | A former copy always hears its own serial. `JournalsTest.ACopyThatWasPutAside…` |
| `grove retire` kept a copy again and again, and never retired the journal. | The backup named a host as a survivor, and the restore struck that host off the list. Keeping an unlisted host does nothing. | An unlisted host counts as silent. `RetirementTest.ASilentSurvivor…` |

## Options that were dropped

- **9727555: let the host go on in its old journal.** That is one line. But a successor that returns late reminds the log of the retirement, which would then hit the new readings too.
- **9728621: let the primary stay until its partner has caught up.** The disk can still go back between the primary's question and the answer.
- **331688: let the host exit after a time.** Its exit says that all is delivered, and it may have the last copy.

## A restore lacked what a converted gateway had delivered before its retirement

`SeatBook::revive` skipped every lease that was converted from 0.7.0. That also hit backups of 0.9.0, for as long as no edit had given the gateway a new lease.
Where the backup has the lease's seats, it is now a remnant like any other. A backup of 0.7.0 has it without seats, and the successor's first report ends it.
So the remnant's report ends it too, and it is then seated again with the rows and supplements that the log has. The order of the two reports no longer matters.
`ConvertedRemnants` tries both kinds of backup in both orders.

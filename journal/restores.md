# Restores begin a new history

**Problem.** Of 100,000 seeds of the gateway simulator, 34 stalled after a restore and one gave a wrong sum. That was with an operator
who retired leases to help, and with nothing demanded that was sent before a restore. The audit's `hasty restore` failed too.
The cause was one: nobody knew that a restore had happened. The ledger guessed from one former lease, its incarnation and a clock.
The gateway guessed from a frontier that had gone back, which its own skip or goodbye could hide.

## Knowing of it

| option | verdict |
| --- | --- |
| `grove restore` appends an entry | A replica that was left out would have another entry at that term and index. |
| a marker file, and a command from the next leader | It must survive wipes and copies, and be cleared at the right time. |
| requests carry the log position that they last heard | A gateway that was lost before the backup has seen nothing that is missing, and it is the dangerous one. |
| the high bits of the term | Chosen. A restore already raised the term, and each entry has it. Overrides count too, since they may lose entries. |

Only the last was built.

## Whose word counts

The plan was that a claim names its former leases. That ended the three special cases for rings of heirs, but alone it is not enough:

| case | what it needed |
| --- | --- |
| A retired gateway returns, and finds its lease in the backup. | The roll call. No proof can come from a successor that has yet to speak, so this is a wait: 30 s. |
| A sensor was added after the backup, and its gateway goes on acknowledging. | Rounds wait for `grove apply`, and new sensors start at the backup's present. |
| The backup has a lease in a segment that has since been emptied. | The spool keeps the pedigree, and the gateway asks there once. It must do so while it hands over too, or its own moved sensor waits for it. |
| A standby's own old lease is back, and the successor is down. | `has_successor`. Otherwise the standby would take over, and the successor's spool be lost. |
| The grant was lost on its way, and then in the restore. | "Free" is proof as well. |
| A serving gateway misses the roll call. | The holder is recalled and hands over. Fencing it would lose what it has acknowledged since. |

Rings went away by a simpler rule: once an heir has asked, only the sensors that it names keep their new ids waiting. And a lost lease
is asked for again with the very same sensors, which stood beside each other before.

**Cost.** In a deployment with gateways, no round becomes final for 30 s after a restore or an override, and a gateway that was
frozen or restarted just then waits as long. Others pay nothing.

## What the stricter simulator found

It now demands all that is in the backup, in a spool, or acknowledged later, and its operator retires nothing after a restore.
The first full run had 46 failures in 100,000 seeds, of which these were the restore's:

| fault | the fix |
| --- | --- |
| A held value that was acknowledged, but still waited to replace a repeat, was dropped as a duplicate: 18 in 3,700 seeds, once it was demanded. | Repeats past the log's readings count as withdrawn, so they can still be replaced. Sending them again from the first waiting report was built first, and missed late readings that came after the rewind: 9 in 6,000. |
| A gateway that had left before the restore proved a retry of a reading that was gone. | It forgets its proofs on hearing of another history. |
| An heir went on acknowledging after its predecessor had been retired or lost. This needed no restore, but the roll call made the wait long. | The answer says whether a lease is left to it. |
| A retired gateway found its lease in the status, though its successor had ended that again. | Such a lease has no number. |
| Other segments' first deliveries moved the end of the log's readings, so a slower one gave up amendments. | The answer has the end as it was at the restore. |
| A goodbye waited for a standby from the backup, since two leaders' clocks differed by a second. | Standbys must have asked in the roll call's second half. |

The checker's search for a round's values took over ten minutes on one seed. It now drops sums and squares that no numbers have.

## A lost lease's readings

This page once said that a lost lease cannot know which cells of the backup's rounds are empty, and the simulator excused those rounds.
Three seeds lost readings just past them. Widening the excuse would have passed them, but the claim was wrong: a backup is a prefix of
its history, so a cell that the lease found empty is empty there too. The grant now says whether the backup is of the gateway's history
and nobody has served the sensors since. The readings then count before the new lease's start, and the excuse is gone.

The start itself stays, since lowering it would need all of the backup's cells. The first version also asked for a trailing seal, which
a young lease lacks: 2 in 12,000 seeds of a throw-away variant with a restore in every seed and twice the edits.

## 100,000 seeds on 3cdc823

61 failed. None counted a reading twice. Besides the above, and the stalls, proofs and late refusals that other entries have:

| fault | seeds | the fix |
| --- | --- | --- |
| A will did not end the hold of a sensor that had moved. | 32008, 40840, 57516 | Wills know sensors by name. |
| A renewal gave a moved sensor its former id's hold again, so its repeats could not be withdrawn. | 26685 | Only the new id's first lease takes that. |
| A goodbye without an heir gave up a held value whose own cell was filled. | 15922 | The lease stays until it has counted. |
| After a roll call a segment seemed out of reach, and was served before its lease was confirmed. | 72763 | Being told to wait counts as an answer. |
| A burst of redeliveries alone was acknowledged after a freeze and a retirement. | 6609 | It gets the same check after its sync. |
| A gateway that missed the roll call put its old held values in the place of newer ones. | 97100 | The later report wins. |
| A standby had heard that a sensor's new id was free, which after a restore ended the live lease of its former id. | the variant | The answer vouches only for earlier leases. |
| A standby withdrew in the roll call, and so closed the rounds of a bequest that a lost lease had taken. | the variant | Such a bequest outlasts the roll call. |

The model had a fault too. It took a success from a gateway whose only lease was leaving for one that followed the restore, even before
there was any.

## What was left open

The simulator's seeds shift with every change, so those of 0.4.0 cannot be run again.

| fault | state |
| --- | --- |
| Two gateways win different sensors of one segment, and an heir gives up what it had deferred. | [Fixed](bugs/kept-out-heir-drops-readings.md). |
| A restore brings back a retired gateway's lease in a segment that was cut off, and the successor yields. | [Fixed](bugs/restore-reinstates-retired-gateway.md). |
| Sparkplug data is refused after a crash, or as a parked segment gets its lease. | One cause is [fixed](bugs/late-segment-costs-sessions.md), and another [cannot be](bugs/what-mqtt-cannot-show.md). |
| A gateway is retired in its handover and comes back. A reading that it gives up gets success. | Seen once, by MQTT, and never traced. `test_a_gateway_that_is_retired_in_its_handover_leaves_no_false_proof` passes, by HTTP. |
| A gateway that is retired by force stays in `confirming`. | [Fixed](bugs/forced-retirement-hangs-modbus.md). |
| After two restores around a move, a `complete` row gains a reading. | Seen once, and never traced. It did not recur in `site` with restores and moves. |
| A new sensor starts after rows that a wrong clock has put ahead. | Fixed for gateways' rows. `test_known_issues_clocks.py` has the rest. |
| Held values wait while two seals stand still. The auditor and the ledger disagree after a fence. Both gateways stand by after a backup of half a handover. | Each was seen in one seed, and never traced. |

A gateway that is restarted together with the restore is not sure to be in charge, so it answers 503 until the roll call is over. Nothing is lost, but a
fault script that posts for 10 s right after such a restart gets no success, and now fails. It passed before the roll call. Letting in early a gateway whose
own lease the log knows would let in a retired one too.

## What cannot be known

- A gateway hands over and exits, and the restore comes before any other has heard of that. The log cannot tell it from one that is
  cut off with readings. Rounds wait until it is started again or retired.
- A gateway whose lease is lost cannot know whether the backup has a repeat in the place of a held value, nor which cells another gateway
  has filled since the restore. Such readings go to `undelivered.csv`.
- A gateway that is down for the whole roll call may find a retired one in its place. It is then as if it had been retired itself.

## Runs

| what | result |
| --- | --- |
| the simulator, seeds 1 to 100,000, on the first version | 46 failed |
| seeds 6,001 to 100,000, with held values demanded and the first three fixes above | 34 failed; of the 14 that were read, six were the restore's, and are mended |
| seeds 1 to 14,000 on 3cdc823 | 9 failed, one with a restore: a moved sensor's reading from before the backup was undelivered |
| `site --scale 0.25`, only restores, handovers and retirements, seed 1 | passed, with 26 faults, 7 of them restores |
| the same with moves, edits, new segments and killed gateways in place of retirements, seed 2 | passed, with 114 faults, 4 of them restores |
| `gateways`, seed 2, 100 s | passed, with 50 faults |
| seeds 1 to 12,000, with all but the last two fixes, before the stricter births | none failed |
| seeds 1 to 38,000, with all fixes and the stricter births | 13 failed, as listed under "What was left open" |

The audit's runs were on the first version. A planted bug that let rounds close during the roll call showed in none of 1,000 seeds, since a
lease from the backup nearly always keeps them open anyway. So a test of the ledger guards that.

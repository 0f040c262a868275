# A gateway's first segments ended the wait for its others

## The loss

Seed 2030015112 of the gateway's simulator, on ddc0ab11 with [the fix for retired journals](retired-journal-served-again.md#seed-2020031110-of-48c9e276), lacked an acknowledged reading.

After a backup, gateway A took over the segments of gateway B. The collector was restored without its old logs, so it knew only A's first two segments. A reported for one of them and then waited for a minute, while the operator retired B and the unheard sensors.
Rounds still waited, for A. When A went on, it reported its two known segments, and 60 ms later the two others. In between, rounds waited for nothing, and two rows became complete without A's readings.

**The wrong guess.** A's seat began two rounds late, just where B's empty rows had ended, so we first suspected that its handovers had been lost. The times in the story showed the gap between the reports.

| option | verdict |
| --- | --- |
| Begin a roll call of 30 s at a gateway's first report. | A timer gives up a segment whose relay is down for longer. |
| Open and await an account in each segment that the report names. | An account proves that the gateway has that segment's key, so a gateway could claim another's segment. |
| Each report names the segments that have leases to replay, and the journal is *due* until all have reported. | Chosen. It stores nothing new, and `grove retire --unheard` already ends the wait for a due journal. |

A log with a due journal also passed for whole in the next restore. It no longer does. `GateTest.RoundsWaitUntilAGatewayHasReportedForAllItsSegments` tests both.
The new field moves the seed's draws. So we confirmed the cause on the old code, with the list passed through a global variable: the story is the same up to A's return, and its seat then begins in round 10 and not 12.

## A retired journal that served with a new partner

Seed 2040024795 of the next 30,000 lacked a reading too. A restore without the old logs undid a retirement that no host had recorded. The journal was *unsure*, so its lone member took no readings.
But an empty spare joined it, and two members serve in spite of that doubt. It acknowledged for half a second, until its successor's lease retired it again.

- **What failed.** We first had the collector refuse an unsure journal a second member. A member that wants one does not become primary, so the operator's next `grove retire` retired it with its readings: 48 of 50,000 seeds failed.
- **The fix.** The partner joins, but only one from before the restore lets an unsure journal serve. The doubt also outlasts `grove retire --unheard` while another journal's lease waits in one of its segments.
  Our first version also stopped a true pair that `grove retire` had kept, since that dates both members anew. An end-to-end test caught it.

## A loss that nobody was told of

The independent check restored a backup from before a retirement onto empty disks, after the only host with the retired journal had lost its disk. No copy of those readings was left anywhere, so no fix can bring them back.
But the status said that `grove retire --unheard` loses nothing, since every running host had reported. The status and that command now name the retired gateway and what the step gives up.
Copying a retired journal to new hosts would keep the readings. It is not built: a backup after each retirement does the same.

## The stalls of the same search

| seed | what it was | what we did |
| --- | --- | --- |
| 1020027119 of 48c9e276 | `grove apply` passed through a version without a record, which had yet to bring a sensor back. The host refused it and blamed an old directory. The program goes on to the next version, but the simulator stopped. | The message names the true cause. The simulator goes on in that case alone. |
| 2020008013 of 48c9e276 | A leaving member waited for a partner that had gone to another journal in the lost history. Its copy may be the newer, so the wait is right, but its status gave no remedy. | The status names `grove retire`. |
| 2020033497 of 48c9e276 | The backup had an offer to a journal that was put aside without ever having a lease. No courier speaks for such a copy, so rounds wait for `grove retire`, which loses nothing. | Left. A courier for it would have to withdraw its wish for sensors first. |
| 2030005468 | `grove retire --segment` led to a live gateway that shared the segment, and refused for ever. The simulator's operator did not know `--gateway`. | The operator now uses it for a third of its retirements. |
| 2030008879 | A host left an idle journal for its partner's. Its old reports arrived later, listed it again and earned that journal an offer, which nobody can adopt. Rounds wait for `grove retire`, which loses nothing. | Left, as a known issue. A rule that withdraws the offer once the host speaks for another journal can be set off by an old report too, and would then retire a live lease. |
| 2040005750 | A host that had signed its journal over returned after a restore and a retirement. Its copy was old, so it refused to run and said what to do. | Left. |
| 2040009926 | A host with an outdated campus took another gateway's journal for its own, by the digest of its sensors, and stayed its spare. | Left, as a known issue. A spare that left whenever its digest differed would split a gateway during each edit. |

## An operator who left a copy switched off

Seed 2050040971 of the next 50,000 lacked readings by the operator's own step. The last copy of a journal was on a spare that had been sent away, and the operator ran `grove retire`, which says what it gives up.
The guarantees ask to start every host first. The simulator's operator now does so, the command then keeps that copy, and the seed holds every promise. The contract excuses no more than before.

## After all these fixes

100,000 new seeds showed no loss and no wrong answer: 40,000 from 2060000001, 30,000 from 1061000001 and 30,000 from 62000001. Seeds that differ by a multiple of 1,000,000,000 share their draws, so each range began at another offset.

Two of them stalled. In 2060038354 a leaving member waits for a partner that has left, as in 2020008013, and keeps the roll call open. In 2060029074 the last host of a gateway never exits, which is not traced.

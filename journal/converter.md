# Converting once

**Problem.** Format 8 cuts the log, stores blocks and replaces the gateway's protocol. Only the old ledger can say which of an old log's partials
counted, and keeping it in the servers would have kept all that the rewrite removed.

**Choice.** A [program of its own](../docs/dev/upgrade.md) has a frozen copy of the old ledger and spool, cut down to replay. Servers run it when they find an old folder.

## Replicas whose logs differ

A replica cannot know which of its last entries were committed. Each folds its whole log into a checkpoint that keeps the last entry's term and index.
So an election compares the same logs as before, and the winner has every commit. The price is that a fold cannot be undone: a replica whose tail
was never committed must discard its data and copy the leader's. Two such replicas of three would need `grove override`.

| rejected | why |
| --- | --- |
| Fold what is known to be committed, and recode the tail as new entries. | The new ledger has other rules, and no withdrawals. |
| Give the checkpoint an index that grows with the log. | A replica that joins late can still be ahead of the leader. |
| Wait for all replicas before the first election. | One dead machine would stop the upgrade. |

## Spools

The log may have any of a spool's unanswered readings. So each keeps its row or number, and the log keeps the lease without seats until a journal shows its token.
Placeholder journals in the ledger, or a seed file beside it, would each have left a second way to attach in the live code.

### Withdrawals

Blocks give nothing back, so at first an undelivered withdrawal's repeat stood, and the late value went to `undelivered.csv`. That is no rare case: the old gateways
run on while the replicas are stopped, and every late held value of those minutes needs a withdrawal. The busy sample of 0.7.0 has them.

| option | verdict |
| --- | --- |
| Tell operators to stop such gateways first | The first answer. It fails for a gateway that is cut off. |
| Refuse to convert such a spool | The old program is gone by then, and could not reach the new collector. |
| Leave all open repeats out of the converted log | Merged partials do not say which readings are repeats. Only metrics with extremes name theirs. |
| Negative cells in the blocks | Every merge, subtotal and search for occupied rounds would have to allow for them, for ever. |
| Withdrawals in the checkpoint, which readers subtract | Chosen. Readers already add previews, and other queries pay one comparison of ranges. |

### After an edit or a restore

Subtracting a repeat that the log lacks would be worse than the fault. So at first a withdrawal was sent only in the history that the old gateway knew, and not near an edit.
A lease that the log lacked began after the log's last row. What that shut out went to `undelivered.csv`, though 0.7.0 would have counted most of it.

Five sites of 0.7.0 were frozen in such states, and then run on under 0.7.0 for their true results. Upgraded, all five differed. After a restore to the gateway's own lease
about 1,300 of 6,650 cells were wrong or missing, and about 570 of 6,100 after one to an earlier lease. The fifth showed a loss that nobody had listed: a broker's readings that waited for a lease.

| option | verdict |
| --- | --- |
| Refuse such a spool | A gateway that has not heard of a restore has no trace of it, and the new `grove restore` can make the same state later. |
| Take the spool back to the start of its record of deliveries, and let the log leave out what it has | Right only for the same lease, and it needs a row for each open round. Not built. |
| Judge by the lease's standing at the first report | That changes with the first delivery, so a restart or a later backup would judge otherwise. Not built. |
| Amend step by step in the known history, and by comparison in any other | A backup between the two kinds of additions would withdraw twice. Not built. |
| Both sides keep what they had, and the gateway always compares them | Chosen. Each cell that 0.7.0 counted counts once in all five. |

0.7.0 did not store its table of former series, which seemed to rule out withdrawals near an edit. But its ledger noted which id stood in for each round, and the converted one
wiped that at the first report. It now stays, and the collector places each amendment by it. One difference is left: between an edit and the gateway's next lease
an amended repeat stays in its series, where 0.7.0 moved it to the new one.

A restored log's holes before its last row do not get their repeats again. Those had been delivered, so 0.7.0 did not promise them.

## Is the frozen copy the same ledger?

Before the live code changed, a temporary patch ran the copy beside it in both simulators.

| simulator | seeds | compared | differences |
| --- | --- | --- | --- |
| core | 2,000 | the ledger's bytes after each entry | none |
| gateway | 2,000 | the same, over 414 restores and 193,834 withdrawals, and the spool at 5,770 restarts | none |

## What was wrong at first

- A lease of format 1 has no starts, which the copy assumed. The stored samples showed it.
- A run after a late kill converted the converted folder. Killing at each sync and rename showed it.
- A cell that was written once into its row was also sent as supplements. Random stories against every first part of their logs showed it.
- A late value that equalled its repeat was dropped, though the log might have the withdrawal alone. Random stories of amendments showed it.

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

Subtracting a repeat that the log lacks would be worse than the fault, so a withdrawal is sent only in the history that the old gateway knew, and only once its rows are answered.
0.7.0 also counted the rounds before an edit in a former id's series, by a table that it did not store. Near an edit the converter therefore still lets the repeat stand.

## Is the frozen copy the same ledger?

Before the live code changed, a temporary patch ran the copy beside it in both simulators.

| simulator | seeds | compared | differences |
| --- | --- | --- | --- |
| core | 2,000 | the ledger's bytes after each entry | none |
| gateway | 2,000 | the same, over 414 restores and 193,834 withdrawals, and the spool at 5,770 restarts | none |

## What was wrong at first

- A lease of format 1 has no starts, which the copy assumed. The stored samples showed it.
- A run after a late kill converted the converted folder. Killing at each sync and rename showed it.
- A late value that equalled its repeat was dropped, though the log might have the withdrawal alone. Random stories of amendments showed it.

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

Blocks give nothing back, so an undelivered withdrawal cannot be carried out. Its repeat stands, and the late value goes to `undelivered.csv`.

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

# Converting format 8

**Problem.** The fixes after 0.8.0 change the ledger's rules. Its entries, replayed by the new rules, could count other partials than those that senders heard were saved.

| option | verdict |
| --- | --- |
| Switch rules by the entry's format in the live ledger | Every later fix would have to keep the old behaviour beside it. Not built. |
| Demand a checkpoint at the last entry | 0.8.0 makes none when it stops, and backups have none. |
| A frozen copy in the converter | Chosen. It is 5,000 lines: the copy, less what the linker found unreachable once the answers were gone. |

The draft shares the blocks by hard links, so an interrupted conversion leaves 0.8.0's files as they were.

Replicas had no version in their messages, so one of 0.8.0 could have led the others and filled their logs with its format. Their types now start at 32.

## A gap in the archive

| option | verdict |
| --- | --- |
| Empty the replica | Built first. All replicas restart at an upgrade, so the others would not vouch for each other without an override. |
| Keep its log, and fetch the blocks | If its log is the longest, nobody has blocks that reach its end. Not built. |
| Hide the end of its log | Two such replicas could hide a commit. Not built. |
| Read the minutes from a peer's converted blocks | Chosen. Archived rounds are final, so any peer that has reached the start of this log has them whole. |

## Late values for old repeats

Withdrawing all open repeats at the conversion, and telling them again as previews, would keep a withdrawal of every held sensor in the checkpoint for good.
So the spool amends only those that change.

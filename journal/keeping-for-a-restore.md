# What a journal keeps for a restore, and what a restore does without it

## The problem

A journal dropped delivered readings after a day or 256 MiB. Daily backups are up to 27 hours apart, and at 17 bytes a reading 256 MiB are 16 minutes of one large building.
A model found that by reading the code. After a restore the gateway passed the dropped rows as empty ones, and their rounds became final with no word to anybody.
The simulator had journals that keep nothing, but its contract excused every saved reading at each of their restores, so it could not see this.

## Keeping

| option | outcome |
| --- | --- |
| Back up before a journal would trim. | Rejected. That is every 16 minutes for a large building, and each backup reads all of its blocks to check them. |
| Keep 8 days everywhere. | Rejected. A deployment without backups gains nothing, and would pay in disk and in the time that a start takes to read the copy. |
| Put each backup into the log. | Rejected. `grove backup` only reads files, and may have no token that can write. |
| Count backups, and drop what was delivered before the last but one. | Rejected. It needs no clock, but doubles the disk. |
| Tell the gateways the backups' age. | Chosen. |

`grove backup` leaves its starting time in the replica's folder. The replicas share those in their bulletins, and every answer to a gateway has the oldest one's age,
since any one backup may be the only one left. The primary notes when each snapshot was first seen to be delivered, which is later than its writing for a site that was cut off.
It drops a snapshot only if that was before the backup. Those times are not stored, so a new primary keeps all until the next backup.

A first guess was that hosts ask the collector regularly. They do not, so a primary that could drop something asks. With no backup the age is 0, and the same rule holds:
nothing goes that was delivered after the last answer. So a gateway whose collector has just been lost stops trimming by itself.

Two limits stay. A copy takes at most half of the room that is left on any host, and each host tells the primary, or a smaller second disk would fill and cost the second copy.
A backup counts for 8 days, or the one that the upgrade's steps ask for would have journals grow for good. The cost is that a start reads the whole copy. That was not measured.

## Telling

Keeping can fail, so the restore checks it, and trusts no time for that. The journal notes where each lease's readings begin in its copy, and the newest lease that it has dropped whole.
The ledger compares that with its own rows and numbers at the journal's first report. Whatever is missing is a gap, which holds finality and its segment's complete rows until `grove retire --accept-loss`.

- The starts come from the copy's first record, and not from what the trimming meant to drop. So they also cover a journal that 0.9.0 has trimmed, and one that begins past damage.
- The gateway could have held its readings back by itself. But the log releases a lease that a report leaves out, so a lease that is gone whole would have gone unseen.
- `grove restore` cannot make the check, since the journals are on other machines.
- The check errs to the safe side. Dropped rows may all have been empty, and the status then asks although nothing is lost.
- A journal could drop more between its report and the answer, or while a lease waits for an edit. It now drops nothing until the log has said what it has of every lease.

The simulator's contract now excuses saved readings only once its operator has accepted a loss that the ledger reported.

## Early formats

Before format 9 nothing was noted, so no check can be made. A restore of such a backup stops where there are gateways, and so does an upgrade from 0.7.0 during a restore or just after a new scale.
A journal that 0.8.0 put aside is delivered all the same: it makes up an id, and the log finds the true one by its leases' tokens.

## Refused readings

Only the primary heard which readings a restored collector refused, so the list was lost with its machine. They are now a change in the journal, and every host lists them.
Having each host scan all records would cost the second copy a further read of each. So the primary tells where such records are, and a host scans only those that it has not listed.
The file is a set by sensor and time, which makes listing twice harmless.

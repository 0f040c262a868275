# The last frozen ledger

**Problem.** The log holds requests, so each release that changes a rule had to keep a copy of the old ledger: 3,900 lines for formats 1 to 7, and 5,200 for format 8.
The fixes after 0.9.0 change the rules again, and 0.9.0 wrote no checkpoint when it stopped. Its data must open whole, also after a crash.

## Freezing format 9

| option | verdict |
| --- | --- |
| One frozen ledger with switches for 8 and 9 | Not built. Ten files differ in 100 to 230 lines each, with rules and answers mixed, and a wrong switch would change what counted. |
| Two whole copies | The first step, since eight people were waiting to change the live ledger. |
| Format 8 uses the files of format 9 that are equal, or that only add functions | Chosen. It removed 28 files from `format_8`. |

I guessed that `Frontiers` could be shared too, since its diff only moves the reset of a cache. But 0.8.0's `postpone()` did not reset that cache and 0.9.0's does,
so the two can make a round final at different entries. Both stay.

The first copy still included the live header of `Repeat`, and through it the live `Grant`. One name that was missing from the frozen namespace then silently meant the
live type, and only a mismatch of two enums showed it. Now the frozen code includes no live header that declares one of its own names.

Formats 1 to 8 used to be turned into the live ledger, which therefore had a constructor, a loader and two functions for them. They now become format 9, and one
file translates that. The servers lost those parts.

**The check.** I linked 0.9.0's simulator with a collector that writes out each entry, with a checksum of its checkpoint and of what it gave the store.
The frozen replay matched byte for byte after every entry of 1,500 seeds: 3,301 logs, with 661 restores. Five seeds are kept as a test. The same test loads the translation
of each state into the servers' classes, so a changed checkpoint cannot be forgotten.

Reading the restore's code showed two things that a plain conversion would have lost. The note `lost-log` carries the entries' format, so a replica that was restored and then upgraded
would have taken it for empty. And a restore reads the logs that it replaces, which would have been unreadable until a replica had run. Both are converted now.

## Entries past the checkpoint of a stop

A checkpoint at the last applied entry is easy. But a follower under load always has entries that it does not know to be committed, and so does a leader whose followers stopped first.

| option | verdict |
| --- | --- |
| A later converter drops them | They may be acknowledged. It is safe only if the last leader stopped cleanly and is among the converted, which no single folder shows. |
| It drops them and counts that as a loss, for the restart rule | After a stop under load all three have lost something, so nobody may lead without an override. |
| The leader drains before it stops | It cannot once its followers have gone, and `systemctl stop` on three machines has no order. |
| The stop works them out, and keeps the outcome apart | Chosen. It needs no reasoning about other replicas, and gives a converter just what a replay would. |

The same code gives a crashed replica its ending: start it and stop it, with no quorum.

## Backups

| option | verdict |
| --- | --- |
| Ask the replica for a checkpoint, and cut the copy there | A stopped or crashed replica cannot answer, and the cut would drop acknowledged entries of a follower. |
| Add the last entries to the backup's own blocks | The backup is then ahead of the replica's blocks, and the next update must refuse or go back. |
| Hard links to all blocks, plus the new ones | A share without links would hold every block twice. |
| An ending with only the new cells | Chosen. A restore joins it, so the code that a later converter needs runs in every test of a restore. |

An ending stops at the last entry that has content. The converter's way, which tells the store of a leader's empty entry, would make a replica that replays from an earlier checkpoint
take its own blocks for another log's.

The stop closes its sockets first. Otherwise followers would wait for an election timeout while the leader flushes.

## The old layouts of notes

The gateway still reads the notes of 0.3.0 to 0.6.0, in a few branches each. I meant to move those into the converter, and did not. The converters of 0.8.0 and 0.9.0
copied such notes into journals as they were. A journal's records must be equal on all its hosts, which are converted one by one, so no converter may rewrite them.
The branches can go once a primary rewrites every note that it finds in an old layout, and one further release has passed.

# Refusals that outlast a power cut

A sender wrote each `overloaded` round to its record, but did not sync that. With all unsynced bytes dropped, a restart had 20 of 20 refused readings saved.

| option | why not |
| --- | --- |
| Sync each segment's file. | 500 syncs a round for a large sender, on the thread that must keep its connections alive. |
| `syncfs` once a round. | It waits for every other program's writes. |
| Sync a range of rounds ahead, and refuse all of it after a boot. | It refuses rounds that were never refused. A binding program may have acknowledged those. |
| Sync only "some segment refused this round". | The same, for the segments that took the round. |
| One write-ahead file for a token's segments, synced once before a round's verdicts. | Chosen, and the only one built. |

A refused round through Python takes a median of 0.2 ms with one segment, and 1.9 ms with 500, in one run of 600 rounds on a busy machine.
Emptying the file at 4 MiB syncs every segment's record, which took 0.6 s for 500. Rounds that are taken cost nothing more, and nor does a feed whose token nobody knows.

A sender that cannot write its directory still refuses, and still has no record of it.

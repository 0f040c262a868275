# Proving which release made an edit

**Problem.** Releases before 0.9.0 kept no former tags. 0.9.0 converted their logs and noted that only in the file `converted`, which a backup and a copied replica lack.
A tenant could then read the former tenant's rounds. `test_a_backup_of_a_site_that_0_9_0_only_converted` showed it with the real 0.9.0.

The converter had looked for signs that a log is old. It now doubts every edit, and looks for proof that 0.9.0 applied it. A missing sign then costs a refusal, and never a leak.

| evidence | verdict |
| --- | --- |
| 0.9.0 marks every sensor as repeated when it reads a checkpoint of 0.8.0. | It shows 0.8.0 for sure. But a log that came straight from 0.7.0 has no such mark, so its absence proves nothing. |
| The records of old leases. | Only a binding lease of 0.7.0 leaves one. |
| The store's first milestone comes early. | The converter also flushes early when its memory is full, and each replica has its own milestones. |
| The date of the founding. | Anybody can start an old release today. |
| When a journal began. | A primary's goodbye erases it, and 0.8.0 had journals too. |
| A change of tags that 0.9.0 recorded. | Kept. It proves that edit and all later ones. |
| The moment at which 0.9.0 began to measure the senders' pace. | Chosen. Only 0.9.0 had that measurement, and it keeps the moment for good once the pace is proven, about 10 s after a gateway's first rows. |
| The log still has the edit's entry. | Chosen. It helps only small or young sites, since a log is cut about a minute after its entries are in blocks. |

The file and the test for unused tags are no longer read.

**Gain.** A site that 0.9.0 began with gateways loses no rounds. Before, it lost those up to any edit that preceded its first change of tags.

**Cost.** A site that has only ever had senders of dated rows never measures a pace. If it has been edited and its log has been cut, its checkpoint is the same as one that came from 0.7.0.
Tokens with a tag outside `group_by` are then refused the rounds before the last edit, until `grove token vouch`. Replicas that have cut their logs at different entries can differ in how much they refuse.

# Rounds of unknown owners

**Problem.** A restore can lose a change of hands, or its date. `grove apply` tried to mend that from its directory, by a version that blanked the changed tags. That did nothing for
another directory's edit, and an apply that was cut off after the blank version made a new leak (`interrupted_apply_leaks_to_next_tenant`: the next tenant read 111, where 110 was theirs).
Rounds from before 0.9.0 went by the tags at the upgrade, with the same effect.

No client can settle this, since a directory that never saw an edit looks like one in a deployment that never had it. So the collector keeps the doubt, and the blank version is gone.

## Where the doubt ends

| option | verdict |
| --- | --- |
| At `grove token resume`. | It takes the rounds since the restore too, although those are known. |
| At the restore. | Wrong. Until the operator applies the lost edit again, the campus still has the former tenant. |
| At the restore, or at the last change of tags before the resumption. | Chosen. Resuming says that the campus is right now, and it has been the same since then. |

A new token counts as a resumption if no other is suspended. Both are refused while the lost log or the replica's bundle shows an edit that has not come back.

## When there is none

The proposed rule was to have no doubt if the whole lost log was read. That is unsound: the restore does not replay the lost log's edits, so another directory's edit still loses its date.
So the note of the lost log has the first round of each version, and the doubt shrinks as each comes back with that very date. A lost log that was itself restored proves nothing.

I weighed a digest of the tags in each lost version. It would have spared the doubt after another directory's edit of a link. It needs the lost log's former tags, and vouching is one command.

## Data of earlier releases

Before 0.9.0 no former tags were kept, so the rounds before the last such edit are unknown. That matters only to tokens with a tag outside `group_by`.

0.9.0's checkpoint does not say whether it was converted. But its converter left the file `converted` in the replica's folder, and the converted version lies before the first recorded change of a tag.
A backup has no such file, nor has a replica that was copied from the others since. So the converter also goes by the checkpoint, which all replicas share. It doubts the early edits
wherever that shows a change of tags: one that 0.9.0 recorded, or a set of sensors' tags that no sensor has any more.

One case leaves no trace: a segment's tag changed under 0.8.0 or earlier, and no tag changed since. That checkpoint is the same as one of a deployment that 0.9.0 began, and in which an edit changed a link.
Doubting both would refuse tenants their history in every deployment with an edit. Only the file tells them apart, so it still counts. Since replicas may then differ, a vouching is always logged.

That left a leak for backups and copied replicas, and [the rule was later turned round](proving-who-made-an-edit.md).

0.9.0 noted where its restores began, and a history's name is its time. So those rounds are doubted too, up to its last edit.

## What a tenant sees

A query that touches such rounds is refused, and names them. One that names no rounds starts after them with a hint, unless that would pass over a reading of the tenant's.
A test caught that `window=all` ends at the reader's newest visible reading, and so gave a short total where it should have refused.

**Cost.** After a restore onto new disks, tenants lack the rounds since the backup until somebody runs `grove token vouch`, even if nothing changed.

**Tests.** `tests/collector/unknown_owners_test.cpp`, `test_rounds_of_unknown_owners.py` and `test_tenants_through_upgrades.py`.

# Founding a log once

## The problem

Replacement replicas that got a first bundle began a second log. A new gateway had 26 readings acknowledged by it, and the restore discarded all 26
(`second_founding_discards_saved.py`). [Two earlier fixes](bugs/new-source-follows-second-founding.md) took the founder's marks out of bundles once they
had been used, which cannot reach a copy. They also showed that no machine can tell a first install from a replacement. So the decision has to leave the machines.

## Options

Only the last was built. The others fail on a case that can be stated.

| option | why not |
| --- | --- |
| Only an explicit command founds. | Safe, but every script that follows the manual of 0.7.0 then gives a site that never starts. And a step that every install needs ends up in the playbook, which is run again on replacement machines. |
| `grove install --dir` founds unless the directory has a file `founded`. | A copy of the directory from before the first install lacks that file. That is the copy that people commit or put in a safe. |
| Bundles expire. | A loss within the period still founds twice. |
| Relays and sources remember the founding. | They may all be new. |
| The directory has a mark that no copy has, and that is used up. | Chosen. |

## The mark

`grove init` makes an empty file, and a second that names the first by inode and ctime. No program can set a ctime, so `cp -a`, tar, rsync and git all break it,
and so does a hard link. An existing file, such as the authority's certificate, would not do as the anchor: rsync of an old copy over the original leaves that untouched.
A snapshot of the whole disk keeps ctimes, so the mark also expires after a day. Every failure is on the safe side, and costs one `grove found`.

The mark is removed and synced before `POST /v1/found` is sent. Binding it to the replicas' disk ids would let a lost answer be retried unasked, for more code than that case is worth.

`grove status --dir` founds too. A command that reads should not, but it is the one step that all three documented ways to install share,
and it already wrote to the directory at that moment. That was [wrong, and is undone](bugs/status-founds-second-log.md).

The first log stays in history 0, unlike that of `grove bootstrap`. So gateways that have met one founding still ignore a second, if a person runs `grove found` by mistake.

## What went

The rewriting of bundles, the special case in `grove install`, the moving of marks between folders, the work of
`grove init --new`, and the lone replica's refusal to start empty. The marks of 0.3.0 to 0.7.0 and the first logs of 0.2.0 count as empty directories.

The hooks in `results`, `sensors`, `apply` and `rotate` went too, and came back: after a copy had founded the log, the original founded a second, although it had met the first.

## What cannot be decided

- A person runs `grove found` in a copy from before the founding, or `grove init` into a new directory. Both say that the deployment is new.
- Within a day of `grove init`, all replicas are lost, and the original directory has never met the log: it was rolled back by a snapshot, or a copy did the founding.
- `grove up --hosts` begins a log in each fresh copy of its directory, since it must need no step.

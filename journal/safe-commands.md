# Commands that cannot lose data unawares

## A name that returns

Renaming is how a lost key is shut out, and renaming back let it in again, since a certificate held only the name.

| option | why not |
| --- | --- |
| Refuse a retired name for ever. | A floor that is taken out for building work could never come back under its name. |
| List the retired certificates. | Each host of a lab issues its own, and an operator may have deleted the folder, so the list has gaps. |
| Put the generation in the name. | Sources and relays dial by the campus's names. |

Chosen: the campus counts each name's returns, the certificate carries that number, and neighbours' settings give the lowest
that they accept. Every host derives the same from the log, and certificates of 0.2.0 are generation 0.

## An interrupted apply

On 0.2.0 a repeat started new relays twice and left dead pids in nodes.json, or failed with `Cannot find device "wire2"`. It
took its own files for the truth. I considered a journal of steps, but the directory's campus is written last, so a
difference from the collector's already says that a run did not finish. The repeat then goes by /proc and the kernel's
devices, and reloads every node. A lab that was stopped in that state could not start again, since `up` waited for relays
that only `apply` would make; `up` now says so and returns.

## Bootstrap

With relays running, `grove send` hung for the test's 60 s: they had seen a later term than the new history's. Bootstrap now
raises the term as restore does. The new history also began with the first campus ever, not the one that the relays had.

## Found by reading

- `grove init` put a real, empty log into each replica's folder. Copying those folders out again would overwrite the state
  and the first segment of live logs. They now hold only a mark.
- `grove backup --dir site` would copy that empty log and report success. A backup of a replica that was behind said nothing.
- The advice for a full disk was to set a retention, which deletes results and cannot be committed on full disks.

## Unknown fields

The stored file is never judged again: 0.2.0 ignored `outage_s`, so reading it now would make the same file "another campus".

# Simulating the whole gateway

## The problem

The gateway broke its promises wherever two features met, and each case was found by hand. Its simulator could not see them:
it had no broker, holds, restore or retirement, and it believed the gateway's own `saved` verdicts.

## What it drives

Three pieces of logic could be reached only through threads and sockets. They are now classes without I/O, which the process
and the simulator share: `BrokerReader` (bytes to batches and notes), `Errand` (a batch's wait for its turn and its sync) and
`Steward` (the inputs' terms, and the steps of a handover). The simulator still has its own socket loop and its own campus
watcher. After a restore it applies the lost edits one by one, so it does not try `grove apply`'s renumbering. Modbus is left out.

## The model

A diary records what each device said, and when it heard which answer. From that alone, each cell gets a list of values that it
may hold, and whether it may be empty. Each result must be a sum of such values, with their extremes, under some id of each
sensor. Values are unique, so a swap shows. A search finds the combination; certain cells leave it nothing to try.

Two other ways were weighed and not built. A series for each sensor needs no search, but then nothing merges. Verdicts as the
truth, as before, cannot see a success that got no verdict, which was the first fault below.

The model also demands a reading that was *refused* in time and without cause. That found the lost notes and the early rows. It excuses:

- what a retired gateway lists as undelivered, unless it acknowledged that after its return;
- what was saved between a backup and its restore;
- refusals and missing repeats around a lease without a bequest, a move, a wrong clock or a restore;
- holds that end early behind a Sparkplug node at QoS 0.

At first it excused all that was sent before a restore, and its operator retired leases that would stall. See [restores](restores.md).

## What it found

Seeds change with every edit of the simulator, so none is named. The first 1,000 seeds showed about half of these.

| fault | harm | the fix |
| --- | --- | --- |
| A retired gateway kept its receipts, and so gave success to the redelivery of a reading that it had given up. | loss | Giving up a reading clears the receipts and ends the inputs' term. |
| A DUP from another gateway's time was doubted once. After one new message and a reconnection it was new. | double count | It gets a receipt too. |
| A gateway that returned after a handover trusted its old receipts. | double count | Without a lease it forgets the sessions. |
| A message between CONNECT and SUBSCRIBE has the old subscription id, and passed for proof that the broker keeps QoS 0. | swap | It must also be stamped before the connection. [The node's clock must agree](only-by-its-own-birth.md). |
| A birth that was passed over as a possible copy left no gap, since births restart the sequence. | swap | It ends the old birth, if only another gateway can have seen it. Doing so for every copy refused good data. |
| A relay repeated a goodbye to a restored leader. The heir then withdrew repeats that the log lacked. | wrong sums | A bequest passes only right after a grant. |
| After a restore, a lost lease's readings were offered to the hold again, and an old one became the state. | wrong value | They only fill their cells. |
| A goodbye went out before its supplements' answers were synced. A restart took it for a fence and dropped the heir. | stall, loss | Sync first. |
| A handover gave up a held value from just before the lease's first round. | loss | The lease stays for that round. |
| A deferred held value that newer ones replace was called undelivered. | wrong verdict | It is a duplicate. |
| The sessions' notes went with the first goodbye, which could be of a new segment that no standby knew. | refusals | They go with the oldest segment in reach. |
| A restart in a handover took back some segments, and lost the notes. | refusals, split | It finishes leaving first. |
| Two gateways that had split the segments in a race each waited 10 minutes for a "predecessor". | stall | A rival that took an open segment is none. |
| A leaving lease sent rows seconds ahead of the clock for its waves, and the next lease started after them. | refusals | Those rows wait for the clock. |
| After a restore, moved sensors waited for each other's old leases. | stall | An outlived lease counts as bequeathed once its successor asks. |
| A bequest of only retired sensors awaited a standby that could never find it. | stall | It is released. |
| An heir that a rival kept out went on holding its predecessor's bequest. | stall | It withdraws, and asks anew. |
| An heir with retired sensors asked in vain once its predecessor was gone. | stall | It starts over. |
| `grove retire --segment` named only sensors in service, so a lease with none could not be ended. Found by reading, for the simulated operator. | stall | It names all that the segment has had. |
| After a restore, a gateway without a lease claimed only its first segment, where a moved sensor waited for the claim of its old one. | stall | After 10 s it claims them all. |
| A successor began to serve before it had fetched the campus that its grant named, and acknowledged the newest sensors' messages as unknown. | refusals, a held value that outlasts its successor | It first waits up to 10 s for that campus. |
| A restore kept the held values, but cleared the notes of which will ends which. Found by reading. | wrong value | Those notes stay. |

It missed one that the audit found first: a supplement that reached the log before its row, with a retirement in between.

## What is still open

[One estate](one-estate.md) mended the lost notes and the refusals in a handover, and says what is left of them.
[Restores](restores.md) has the faults of the next 100,000 seeds, and lists those that are still open.

## 100,000 seeds

On 31399dc, 64 of seeds 1 to 100,000 failed. The same seeds of `grove-sim` all passed. None counted a reading twice.

| seeds | failure | what their stories show | examples |
| --- | --- | --- | --- |
| 36 | A stall. | 34 follow a restore, most with a move. The two others were not traced. | 5412, 26991; 59657, 84809 |
| 12 | A held value outlasts a newer one. | All have a handover. In the six that were read, the newer value was Sparkplug data and got no success. | 69322, 88990; unread: 33262, 79895 |
| 7 | A held value is missing. | Six have a handover. In 40140 a segment was out of reach for 10 s, and its readings were refused. | 8275, 40140, 53613 |
| 6 | A timely reading is missing. | Each was refused or unanswered, five of them Sparkplug data after a handover. | 1331, 17632 |
| 1 | A repeat is withdrawn that the log lacks, so a sum is wrong. | A restore fell into a handover, whose goodbye the restored leader accepted. | 26474 |
| 2 | The simulator drew a name twice. | | 13226 |

## Cost

A seed takes about 75 ms of one core, on a machine that others were using too.

## 100,000 seeds again

On 951ef67, 4 of seeds 1 to 100,000 failed, where 64 had. None counted a reading twice or gave a wrong sum. The model is stricter about
restores than it was, and looser about refused Sparkplug data: before that change 11 of 38,000 seeds failed on such refusals.

| seeds | failure |
| --- | --- |
| 25550, 53515 | A reading is in no result. In 25550 its gateway was retired in a handover and came back. 53515 was not read. |
| 24452, 49849 | A stall. Neither was traced. |

One of the same seeds of `grove-sim` failed, 16365, and that is the scenario's fault. It takes an edit for settled once the replicas have applied their
logs, but this one still waited for a new leader's first survey. It then retired the sensors of the closing sources. The scenario was left as it is.

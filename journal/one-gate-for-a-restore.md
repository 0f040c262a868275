# One gate for a restore

**Problem.** The log is the only register of who may acknowledge, and a restore takes it back. Five losses had been written down as assumptions, since two histories
give every running part the same bytes. That shows only that Grove cannot know. It can still wait.

| case | Grove may go on if | and must wait if | now |
| --- | --- | --- | --- |
| Nobody speaks for a sensor. | It never had a gateway. | One began after the backup, and is away. | The sensor is *unheard*. |
| The backup's gateway reports after a restart. | It is still the gateway. | It was retired, and its successor is away. | The journal is *unsure*. |
| An only member and the restored keeper agree on a roster. | It has always been alone. | A partner joined, and this disk has gone back. | Unsure too. |
| A backup is restored. | No other was before. | An older one was, and new gateways filled rounds that are final in this one. | New seats start after those rounds. |

| option | verdict |
| --- | --- |
| A person ends every restore. | Sound, but the plain disaster, with gateways that run on, would get a step that tells Grove nothing. |
| Always wait for every sensor. | Each idle sensor would stall a restore on disks whose log shows that it has no gateway. |
| Gaps in the numbers of offers show unknown journals. | Withdrawn offers and trimmed journals make gaps too. |
| Keep retirements in the deployment's directory, or in the successor's journal. | `grove restore` runs on the replicas' machines, and the successor is the one that is away. |
| Read the log that is replaced, and wait for a person only where that is not all. | Chosen. |

One readable log of three proves nothing, since that replica may have been down for a week. So its facts are used, and the waits stay.

**Wrong guesses.**
- Any journal that wants a sensor ends its wait. Seed 2531 had an emptied host begin a new journal while its partner was away. Only one that has had a lease does now.
- The replaced log is always the lost one. After two restores in a row it is the first backup, which must pass on its own note.
- A person's word can open the gate at once. A lone host reports only once its roster is confirmed, so rounds wait for that report too.

**Cost.** After an override or a restore on new machines, an idle sensor or a restarted gateway needs `grove retire --unheard`. A restarted lone host refuses readings until then.
A new gateway cannot fill the rounds that a restore has reopened.

The simulator's operator no longer avoids backups without gateways, old disks under a restore, or restores past a retirement. It no longer excuses gateways that the backup lacks.

## A person ends it

Two cases were left where there is no log to read. A gateway that began after the backup, and whose sensors have a running source again, leaves no trace.
One that was retired while it ran on, cut off, cannot tell that from the loss of the collector. So neither a present source nor a timer proves anything.

| option | verdict |
| --- | --- |
| Successors name their predecessors. | A sender keeps nothing, and a retired gateway knows of no successor. |
| Hold only finality until a person speaks. | The retired gateway's rows still take its successor's rounds, and a new sender's lease takes those of a gateway that comes later. |
| Let a gateway deliver if it heard the lost log in its last 10 s. | Sound, but only a lab restores that fast, and its tests would then depend on the machine's load. |
| Until `grove retire --unheard`, no gateway delivers and no sensor gets a new source. | Chosen. The timer of 20 s and the vouching by gateways are gone. |

The first table rejected this as a step that tells Grove nothing. That was wrong: it tells Grove that nobody is missing.

**Cost.** Every restore on real machines, and every override where there are gateways, needs that command. Until then gateways only spool, and new senders get `refused:held`.
After an override of a collector that has never known a gateway, senders still end the wait: its log lacks something only if a second disk has gone back.

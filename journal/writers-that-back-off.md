# Rounds stay open for writers that back off

## The problem

After a 503 the gateway waited 15 s for senders. Telegraf waits up to 60 s, so 322 of 961 readings counted after an outage of 15 minutes. And `Retry-After: 1`
made InfluxDB's client libraries use up their five retries in 6 s. Two fault scripts showed these.

## Options

| option | verdict |
| --- | --- |
| Seal nothing for 3 minutes after any 503. | Right, but each failover delays finality by 3 minutes for the whole campus, though the writers are back within seconds. |
| The same after every restart and takeover, with nothing stored. | Worse still. |
| End the wait at the next write that is taken. | Another writer would end it. |
| End it at the next write of the same sensor. | The client libraries send newer batches ahead of a retry. |
| End it when the refused reading is in the spool. | A write can be stored and still get 503, and its writer then backs off with a growing buffer. |
| End it when the refused write's oldest reading comes again. | Chosen. That shows the very writer, with no guess. |

The last alone makes a script that never retries cost 3 minutes. A write that was refused only once, and whose sensor has since been written, is therefore
awaited only for a first retry: the lateness, and at least 15 s. That is the one assumption, and at the default lateness it changes nothing. It is wrong for a
client that sends newer values ahead, whose later retries all met a closed port, at a gateway whose lateness is shorter than its back-off.

## What I had missed at first

- A host that is confirming or has no primary cannot write to a journal. It keeps its refusals in a file, and passes them on once it serves or follows.
- Repeats of held values fill rounds, and full rounds are sealed at once. The wait has to stop that too.
- The HTTP server has 503s of its own, before the body is read. Those are awaited without a name, for the whole time.
- A write whose oldest line was late or a duplicate looked as if its retry had been taken, and was awaited for only 15 s. The primary now goes by the oldest
  reading that can still count. A host that does not lead cannot tell, and still goes by the oldest of all.
- A write for a segment with no lease can be refused for days while others are taken. Its wait ends after `outage_s`.

The note is written within 0.3 s of the answer, and not before it. A crash in that time loses only a first refusal, whose retry the 15 s after a start cover.

## A needless wait of 3 minutes after a retirement

CI failed once in the site's audit: no round became final for 120 s. Run eight to 24 at a time on a busy machine, the same audit failed in 29 of 56 runs, and on an idle one it had always passed.
In all eleven failures that I read, the status said that the gateway kept rounds open for a writer.

The journal's notes showed the cause. After a retirement both hosts answer 503 for a second or so. The standby tells the primary whom it has refused only once it is connected, which may be after the retry
has been taken. For that order there was a rule: a later write of the same sensor ends the wait if the refused reading's round is filled or sealed. But the new lease has no seat for a round from before it began,
so that round was neither, and the wait ran its 3 minutes. A sensor that had moved to another gateway had the same effect, since no later write could show it.

| option | verdict |
| --- | --- |
| Give the audit more patience than 3 minutes. | It would hide this very bug. |
| Let the primary remember every write that it has taken, so that late news can be matched. | Exact, but it costs each post a lookup and memory, for a rare order of events. |
| Count a round from before the lease as settled, and give up a write whose sensor has left after a first retry and the lateness. | Chosen. It is the assumption that was already made for sealed rounds. A write is now known by a departed sensor only if it has no other that can count. |

With the fix none of 40 runs on the busy machine stalled. One of them found [another bug](bugs/old-queue-revived-a-dead-value.md). My first guess from the message alone was a replica that did not answer, since it said "final below 0". That figure was one which this audit never sets.
The message now has each replica's figure and the status's last problems.

# No host gets a segment's readings without its key

## The problem

Hosts proved keys once, when they connected, and three kinds were exempt: former members, hosts that claimed to be 0.8.0, and segments that the campus had
already taken from the gateway. So a connected host got a new segment's readings with no key, and went on getting them after a rotation. An earlier attempt to
drop the exemptions had stopped intake in 60 of 60 rounds ([the bug](bugs/one-segments-key-got-a-copy-of-the-others.md)). Two expected failures showed the leak, and a
stall that the exemptions had left.

The earlier attempt failed because a missing key cut the whole connection. A restarted member must hear the other member before it can know that its copy is
current, so the reserve took the journal. The stall had the same cause: an only member must hear its spare.

## Options

| option | verdict |
| --- | --- |
| Store the former members, as the study proposed. | It mends the stall, and keeps the exemption: any program can take a member's name. |
| Let statuses pass without keys, and nothing else. | Chosen. The stall ends with nothing stored, and the restart between two installs goes on. A forged status can disturb a journal, as a forged report to the keeper already could. |
| Drop a keyless member at once when a segment is added. | No wait, but every such edit leaves one copy, and stops intake if the uplink is out. |
| Let the gain wait for the proofs. | Chosen. |
| Accept an old key until all hosts have the new one. | The holder of the old key would decide when the rotation ends. |
| Prove keys in the journal's messages. | The connection for forwarded writes needs its own proofs, or a host could add readings under another's name. So the proofs are in the network, in parcels beside the machine's bytes. |
| Connect anew to repeat the proofs. | Each key that changes in a shared directory would end a term. |

## Wrong guesses

- I first meant to leave a withheld segment's sensors out of what the primary wants. That would have ended the holds of sensors that an edit moves there, even
  for a wait of milliseconds, and refused a broker's readings. Now they stay wanted and only the report is held back, so the segment behaves as one that is cut off.
- I meant to take the gained segments from the spool. But a primary feeds its members before it has read its journal, so they are stored in the file `host`.
- Waiting for every listed host would have kept a gateway from ever serving behind a firewall between its hosts. It waits only for those that it feeds.

## Hosts with different sensors

A standby that has sensors which its primary lacks, and lacks some of the primary's, now ends with an error. Serving the union was
[rejected before](bugs/hosts-with-different-options.md). Hosts that the campus lists are exempt, since each edit of their segments passes through that state
between two installs. So is a reserve with more sensors, for the same reason by hand. The status names both.

Two new hosts could each begin a journal through another segment, and get half of the seats. Sending the second straight to the first's journal would let a
holder of any segment's key into it. Instead the collector tells the later journal to give way if one with the same sensors was begun in the last 10 s. A stranger can
thus delay a new gateway by those 10 s, and no more.

## What it costs, and what is left

- Between two installs of a rotation there is one copy. A host with the old key that is away for over 10 s in that time is out until its install.
- A broker's readings for a withheld segment wait in memory, so a crash in that time loses them. They have had no success.
- A copy keeps a day's readings of a segment that the gateway has given up, and a later host needs no key for those. Records mix segments, and a machine gets no
  key for a segment that its gateway has lost. So the demand would leave each split gateway with one copy for a day after any change of hosts.

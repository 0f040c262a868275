# A site goes on by itself: a host that stops, and a takeover with a backlog

## A host that stops while the uplink is out

**The problem.** Only the collector changes a roster. So with the uplink out, stopping one of two hosts for maintenance stopped the site's intake until the uplink was back (`stopped_standby_stops_intake.py`).

| option | verdict |
| --- | --- |
| The two hosts make the next roster themselves. | The keeper may have granted another successor of the same roster, to a request that is still on its way. Two rosters with one number would need a rule to merge them. |
| The roster stays, and the giver signs on its disk that it will not use its copy. | Chosen: [signing over](../docs/dev/journal.md#signing-over). The keeper and the ledger know nothing of it. |
| Sign at every stop, which would also end the usual pause of 2 s. | A signature makes the heir the only copy. A site that is shut down in order would then need a person if that one disk were damaged. So a host signs only if the keeper is silent. |

**What could go wrong, and what answers it.**

- *An old request.* The giver may once have asked to go on alone, and the keeper may grant that at any time. With a fresh disk it would then serve at once, without the heir's records. So the signature outlasts rosters, and such a giver asks for a roster of its heir.
- *The giver returns.* If it became current while the heir still committed alone, it could later go on without those records. So a lone term makes nobody current, and the heir says that it goes on alone.
- *Both sign.* Neither could ever lead again. A host that is stopping accepts nothing.
- *The giver's copy is the longer.* A primary sends before it syncs, so after a power cut a follower may have more. The heir compares with the position in the signature, not with the giver's last record.

The roster model checks these in 7.5 million states, and catches the three planted faults. Both simulators stop hosts in outages.

**What the simulators found.**

- The heir gave its right up at once, because its old term still took the giver for a follower that was close behind: 1 seed in 300.
- An heir that had been told to leave took itself for the gateway's last host, and ended all holds, though the giver was only restarting: 1 seed in 4,500.
- A retired journal's giver came back first. It became the only member, and stopped with "this spool is older": 1 seed in 36,000. A primary whose copy is behind the log now leaves a journal that holds no rounds.
  That also ends the stall of seeds 24267 and 2000084189, in which every copy had gone back.
- A primary asked the keeper to drop its partner, which had been told to leave, and then signed over to that very partner. The request was granted, the heir left, and the giver waited for it: 1 seed in 20,000.
  A host that is leaving or has no room now accepts nothing.

**Costs.** One of two members now waits for the keeper's answer when it stops, and for a second if none comes. I began with 0.5 s, but a host whose relay is down asks the API only after about that long.
One test had counted on a stop being quicker than a round, and now waits for what it needs.

**Left.** If the uplink fails between the keeper's answer and the partner's request 2 s later, the partner waits as before. Polled readings are not kept after a power cut with no uplink.

## A takeover with a backlog

**The problem.** A new primary read all undelivered readings before it served. That took over 20 s for 140 million readings in 0.9.0. Shared strips have since shrunk that journal from 2.4 GB to 135 MiB,
and `backlog_delays_takeover.py` passed before this change. But the wait still grew with the backlog, and noisy values are several times as large.

| option | verdict |
| --- | --- |
| The standby keeps a folded spool all the time. | It doubles the site's memory and the standby's work, and does nothing for a restart. |
| Read faster. | The wait would still grow with the backlog. |
| Serve first, and read the backlog between writes. | Chosen. A restore already reads cargo again in that way. |

The filled cells are in the snapshot, so duplicates are refused without the backlog. Two things are not safe without it, and both would lose readings: a snapshot, which says where earlier cargo ends, and the end of a lease,
which moves readings out of its rows. Both wait. The first 32 MiB are still read before serving, so that small backlogs count towards the spool's limit from the start.

# One owner for a gateway

**Problem.** Eight fault scripts failed on 0.3.0 under default settings. In each, two parts of the gateway disagreed about who was in charge.

| fault | 0.3.0 | now | what cured it |
| --- | --- | --- | --- |
| a retired gateway returns while its relay is down | 50 of 100 acknowledged and lost | 0 | `confirming` |
| an edit adds a segment, and the standby wins it | 100 of 200 dropped | 0 | a standby only asks |
| a handover after lost PUBACKs | 20 counted as 40 | 20 | notes in the bequest |
| a handover with a Sparkplug backlog | 62 of 160 dropped | 0 | the same |
| an edit and a handover in one outage | holds and open rounds lost | kept | an heir binds before it leaves, and standbys pass to it |
| a restore | 100 of 100 lost, finality stopped | 0 | histories compared at each Welcome |
| a retry after a move | counted twice | once | the ledger starts a new id after the old |
| an edit while the relay is down | 144 of 175 dropped | 0 | deferred readings |

The figures for 0.3.0 are from the report of the faults. Only the chosen designs were built, but for the first one under "Returning".

## Who gets the segments

The collector grants each segment by itself, and a broker has one queue for all of them.

| option | verdict |
| --- | --- |
| one lease for a gateway | A lease belongs to a segment's key and relays, and one dead relay would stop them all. |
| claim everything, and give back on a clash | Giving back seals rounds if nobody waits, and two standbys would clash at each handover. |
| ask first, then claim in order | Chosen. It costs two more round trips at the first start. Giving back remains, for gateways that reach different relays. |

The question rides in the Hello's unused bequest, so neither relays nor the log's format changed.

## Returning

The first version never served after a restart until the collector had answered. That passed the scripts, and broke the promise that a
gateway restarts in an outage. The two cases look alike through the relays, so the gateway now asks the API too. If that is silent as
well, it goes by how long it was away. Leases that expire would end every gateway's service in a long outage.

That left three ways in which a retired gateway acknowledged what it could not deliver.

| the gateway | now |
| --- | --- |
| runs, and is in reach | `grove retire` hears its sign of life and refuses. Progress in the log was the first idea for that sign, but long rounds show none for a minute. |
| runs, and reaches only the API | It asks twice a second, and `grove retire` waits 1.2 s for that. It is not refused, since a gateway that is cut off is what the command is for. |
| reaches only its broker | It waits with its subscription, and a message under the successor's identifier stops it. |

One that reaches none of these, and keeps its connection to the broker or takes HTTP or Modbus, cannot tell retirement from an outage. No design
serves through the one and stops at the other. What it takes goes to `undelivered.csv`. Delivering that later was weighed, but the
operator retired it to make those rounds final.

Telling the gateway whether it has a standby was dropped: it hears of one only seconds later, and a replacement is no standby beforehand.

## Between two leases

Two active leases cannot share a sensor, so the old one must end first. Making senders wait spreads one relay's outage to all segments,
and refusing drops brokers' messages. So readings are judged at once and kept in a list that the heir replays. That is safe only because the
heir's right no longer runs out after 10 s, and because it may claim sensors that a second edit has retired.

## Moves in a ring

A moved sensor's new id waits for the heir of its old lease, which may have deferred readings. When two heirs waited for each
other, the ledger let one go first, and the audit found a reading counted under both ids. Only the last option was built.

| option | verdict |
| --- | --- |
| start the new id after all that the heir could fill | There is no such round: a gateway defers for as long as its heir waits. |
| grant only the safe sensors | A lease's sensors are fixed by its request, in the log, the relays and the spool. |
| let go before asking | Chosen. A gateway whose lease has a retired sensor renews without it, and only then asks for moved ones. It costs a renewal or two. |

No ring can form, since its gateway with the newest campus knows of the move out of its own lease. So the ledger now always makes
a known lease's heir wait. After a restore a gateway does not know which lease the log has for it, and there one still goes first.

Reading the code showed a second way: an heir asks for an id that has never been leased, and the next id starts before the grant.
So a retired id whose successor a gateway has started is granted with every round taken. The gateway refuses its readings. After a
restore it may have deferred some, and those go to `undelivered.csv`.

A first claim used to ask for the whole segment, and waited if one sensor had to. [One estate](one-estate.md) says what replaced that.

## Restores

This was the first design. [Histories and the roll call](restores.md) have replaced it, and the exception for rings above.

A lease that the log still knows is rewound: its supplements get the log's numbers. For one that it has forgotten, the gateway shows the
incarnation and the time of its last grant, and replaces any holder that is older by both. A list of earlier tokens would have missed a
predecessor that was retired. A gateway's first Hello on a connection skips no rounds, since the skip hid the restore.

The first test on real processes found that a forgotten lease's readings got their verdict before they could move to the new lease.

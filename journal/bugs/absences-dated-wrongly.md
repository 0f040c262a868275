# The start of an absence was dated wrongly

**Found by** the site audit, which failed now and then with `wrong-hold`, by seed 1382 of the gateway simulator, and by models as testers.

**How it showed.** Final rounds lacked a living device's repeats, or had a dead one's.

| case | cause | fix |
| --- | --- | --- |
| A second absence of one process dated from the first. | Each sensor's start of absence was cleared only while Sparkplug needed tending. | Nothing is cleared. The date is the latest of several lower bounds: the last ping that found no backlog, the sensor's last value, and at a restart its last repeat. |
| A will that waited through a freeze or a silent link counted from its arrival. | Only a new connection began an absence. | So do 3 s without a turn, with a message waiting for room, or with a ping unanswered. It lasts until a later ping finds no backlog. |
| A queued NDEATH erased a steady metric. | A message vouched only for its own metrics. | The death dates from the node's last message. |
| A will queued at one of two bridged brokers took back what the other had watched. | Each reader knew only its own absence. | It is not backdated if the other had the same value and has ended it since. |
| A Sparkplug break dated from a spare broker's outage. | It went by the repeats, which stand still for any backlog. | It goes by that broker's last ping. |
| After a birth at another broker, the old value stood until the silence was noticed. | Likewise. | A birth with another value ends the old one where its broker was last heard. |
| A restart within 15 s of another dated from the last Sparkplug value. | Repeats wait for that long after a start. | The last ping at which no birth was awaited is stored. Any last ping would fill an earlier absence that no birth had settled. |

**The checks were wrong too.** The manual says that a queued will ends a hold where the absence began, since a will has no time. The audit's judge and the
simulator's contract still demanded repeats until the will was published. Of the audit's failures most were that, as was seed 1382, and some were the first case above.
Both now go by what the broker's side of the wire shows. A will that a connection took promptly is judged as before. One that waited may end the hold from the last ping that
found the queue empty, and no sooner. The simulator allows 9 s more for storing that time.

**What failed.** Dating an absence by the last PUBACK is too late: a broker whose PUBACKs are lost goes on delivering until its window is full, and then keeps a will back.

For a bridge's notice, see `bridge-notice-erased-steady-sparkplug.md`.

**Cost.** A device that dies late in a freeze loses its repeats from the start of that. A node that moves to another broker with a new value loses up to 5 s of the old one.

**Test.** `test_absences.py`

A Modbus poll that a converter refused with exception 4 likewise dated from its turn on the bus. It now dates from when it was due, as a death does:
`UnitsThatAConverterGivesUpAreRefusedAtTheirFirstMissedPoll`.

# One estate, and no refusals in a handover

**Problem.** On 31399dc, 25 of 100,000 seeds of the gateway simulator lost a timely reading or held a stale value, nearly all
around a handover. Two causes made up most of them. The sessions' notes went with one goodbye, and were lost if an edit emptied
that segment or a crash met it. And a gateway that lacked a segment refused its readings, which a broker then dropped.

Each change shifts the seeds, so the old ones could not be run again. To find faults faster, a throw-away variant of the simulator had
no restores, about twice the handovers, and cuts of up to 30 s. Only the chosen designs were built.

| build | failures of that variant |
| --- | --- |
| copies with a version, and parking | 11 in 16,000 |
| and the last word, the list of leases, and blocked moves | 3 in 20,000 |

## The notes

Old receipts count a redelivery twice, and old births swap sensors. So a copy may be used only if nobody has served since.

| option | verdict |
| --- | --- |
| one carrier, better chosen | Any one lease can miss its successor. |
| the ledger stores the notes once, for the ownership | The ledger knows no ownership, and a segment's key could then read or replace another's notes. |
| the ledger voids the other copies when one is taken | A goodbye from a segment that was cut off comes later, with a new copy. |
| copies with a version | Chosen. Whoever serves holds a lease, so the next grant of that segment tells of it. |

The version is the newest incarnation that the gateway had while it served. A grant without a bequest names the last lease's
incarnation, which voids older notes. At first that was all, and it voided good notes whenever a gateway had held a lease without
serving. So the ledger now keeps a bequest that nobody awaited. That also gives a later replacement its births.

Small notes go with every goodbye, and large ones with three. They are deflated, since the births of a campus exceed 1 MiB.

## Readings without a lease

| option | verdict |
| --- | --- |
| leave them with the broker | It has one queue, so one cut building stops all, and Mosquitto drops from 1,000 messages on. |
| defer them, with success | The cell may be filled or the round closed, and nobody can say so yet. That breaks promise 1. |
| park them, without success | Chosen. The gateway's other leases keep the rounds open meanwhile. |

HTTP first got 400 for all parked readings. The audit objected that a sender then drops its copy, so a request with nothing else gets
503. For a mixed request that would block the healthy segments, and a retry after parking would count an untimed line twice.

A full spool has no room to park in, so there the broker waits, but only once it has sent to the full segment.

## Waiting for a predecessor

A successor used to guess whether a rival was its predecessor, and the loser of a race could wait 10 minutes while the winner refused
its segments. Now a goodbye lists the incarnations that follow, and the answer `held` names the rival's.

## Moves

The answer to a claim names the moved sensors that another gateway may still take. A first claim then asks again without them. An
heir's request cannot be changed, so its predecessor asks before it leaves. A wrong guess would have dropped an inherited hold.

A new id starts after its old lease's last row. One reading 20 s ahead made writes hang for 18 s after an edit, and then refused them.
Now the new id takes over the old one's cells and hold. That knowledge is in memory and in the segment's own bequest, so a move
between two gateways, or into a new segment, still starts after the last row.

Leaving at once showed that a leaving lease put its late readings into waves up to 2 s ahead, which failed 1 seed in 4,000. They now
go as supplements.

## A retirement in a handover

An early goodbye carried the proofs of retries for all leases. When the others were retired, the successor gave success for readings
that were lost. Proofs now go only once every reading is saved, and a listed lease that ends with no goodbye voids the receipts.

## Not solved

A standby that starts while all of its predecessor's segments are cut off, and gets a new segment, serves without the notes. Sparkplug
data is then refused until the rebirth, and ends its holds. The collector could tell it who holds the silent segments, but it would
then wait out the whole outage. The variant met this once in 20,000 seeds.

Reading through that case showed two more gaps, both now closed. A broker that went back to before the standby's first receipt resent the
predecessor's messages as new ones, so a backlog from before that receipt is now in doubt. And a rival's turn in the session went unnoticed
until the broker was known to count up, so any jump of the packet ids between connections now ends the births.

One double count remains, found by reading. If the broker crashes back to its autosave between the predecessor's last message and the first
connection of a gateway without the notes, its replay has no DUP and meets no receipt. A reading without a timestamp can then count again.
That standby parks such readings and drops them at the next grant, so it is exposed only to the part of the replay that it reads afterwards.
The successor of a retired gateway is exposed to all of it. To close it, such a gateway would have to refuse every untimed reading of its first backlog.

A new sensor starts after its segment's last row. Where a clock that was ahead had passed 3 rounds too many, a new held sensor's first reports
got success and were missing from those rounds, once in 100,000 seeds.

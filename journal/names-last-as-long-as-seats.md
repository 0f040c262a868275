# Names last as long as their seats

## The problem

A late reading goes to the seat of its round, which stays with the former gateway when a sensor leaves. Yet it was refused after a split, and after an edit that emptied a segment or a gateway.
A lease closed once no wanted sensor was in it, the table of names followed the command line, and a gateway with no open seat took nothing.

## What was tried

1. **Keep the leases of retired ids, and name every retired id of the slice.** This was undone when seven seeds in 100,000 failed. Five of those were an older fault, which gave a held value success without a cell.
   It also missed splits, where no id is retired.
2. **Name just the sensors that the journal has seats for,** and keep every ended seat until it is sealed. Built. The table is made anew for each term, since a standby has no seats to go by.

## Seed 374229

It failed with the first fix, and was the last that nobody had traced. A gateway had ended its seats, delivered them and left its journal. A restore brought that journal back, and the successor's handover
told the log where those seats had ended. One host still had an old copy, in which they were open. `grove retire` kept that copy, since it had all the rows of the restored log. It served for 0.3 s and acknowledged a reading,
and then the log retired it, because its first report had forgotten a handover.

So the fix only gave the old copy a name to answer to. The fault was that the command kept a copy which the log would refuse. A spare now tells how many of each lease's seats are open,
and a copy with more than the log has is not kept.

## A gateway with no open seat

My first guess was to let it serve. That would have broken three things that its standing by provides:

- A balancer passes it over, by `/ready`.
- A writer gets 503, and keeps its readings for the next gateway.
- Its queue at a broker is kept. An operator who moves sensors to a new segment, and then restarts the same gateway with that, finds their readings there.

So it still stands by, and takes only writes that have a late reading. It reads its broker only when nothing in the queue can be for seats of its own: its sensors were removed, or another gateway has asked for them.
I had believed the older note that mergers pass its queue on. They do not, since the log forgets the queue of a gateway that wants nothing.

## Costs

- An emptied segment can be removed only after the lateness.
- Rounds wait for an emptied gateway that is killed within its lateness, as for any other. One that is stopped in order seals at once, and so refuses late readings after a restart.
- A held value ends where its sensor's seats have a gap, since another gateway may have had newer values there.

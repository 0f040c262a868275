# When the gateway sends and seals a round

**Problem.** A source submits whole rounds in order, but readings come late and out of order. The first design had one number
for both: a round was sent when it was sealed, 15 s after its end, and the seal had to stay inside the collector's grace.
One missing sensor delayed its segment by 15 s, a reading 20 s old was dropped, and any outage past the grace turned
acknowledged readings into `refused:late`.

**Chosen:** a binding lease, and two numbers. `passed_below` fixes a round's row, and follows the clock. `sealed_below` trails
by the lateness. A reading between them is a supplement. Both are synced before the collector hears of them, so a restart
gives the same rows and the same numbers. The options below were weighed on paper unless a figure is given.

## When to seal

| option | why not |
| --- | --- |
| A fixed delay behind the clock, and nothing else | The first tick after a restart seals the whole backlog. |
| Seal once every sensor has a later reading | One dead sensor stops it, and reordered flushes are lost. |
| Follow the newest timestamp | One sender's backlog closes the rounds on the next sender's. A fast clock does the same. |
| Follow the oldest timestamp | One slow clock drags the whole segment. |

So it is a fixed delay, with a hold while a backlog is expected or is gaining on the clock. A slow clock does not gain.

Empty rounds are passed 15 s behind the clock. Passing them at once would turn each 10 s flush of Telegraf into supplements,
which are not merged on the way. Passing them only with the seal would leave the lease still for five minutes, and the
status would take a quiet gateway for an absent one.

## Clocks

A seal cannot be taken back, so it follows the earlier of the gateway's clock and the collector's. Readings ahead of the
collector's clock are refused: taking them would fill the spool with rounds that cannot be sent, and fill cells that the true
readings need later. My first version trusted each leader. The simulator gives replicas clocks up to an hour apart, and reading
that showed that one slow leader would make every gateway refuse everything. Now the gateway's clock and an earlier leader's
outvote it. A gateway that starts under such a leader has no third witness, so the replicas now compare clocks and the leader gives
the median. Devices were the other candidate, but they often share the gateway's machine and so its clock.

## Remembering filled cells

A supplement must fill an empty cell, and only the gateway knows which are. 24,000 sensors at 40 rounds/s are 83 billion
cells a day.

| option | why not |
| --- | --- |
| Keep readings until they are sealed | 288 million readings at the default lateness. |
| A bitmap in memory | 36 MB for five minutes, but 10 GB a day. |
| Runs for each sensor in memory | Small for steady sensors. With 5% skipped at random, any exact form needs 0.29 bits a cell, or 3 GB a day. |
| A cap that seals early | The lateness would be a wish. |
| A Bloom filter | A false positive acknowledges a reading and drops it. |

So the cells go to disk: Roaring bitmaps of 1,024 rounds, ordered by sensor so that a steady or dead one is one run, in SQLite.
The log holds every change until a checkpoint has stored the pages, so SQLite is off the path of an acknowledgment.

## One spool for many segments

One subscription cannot push back on one segment alone. Pushing back on all lets one stalled segment stop the campus, and
refusing at once loses readings in every short outage. So senders wait while the full segment is being answered, or while none
is, and its readings are refused on the spot only when it is stalled and another flows.

## Edits and handovers

Both replace the lease, and at first a goodbye sealed its rounds. The audit then lost 864 readings in 51 faults, each with a
PUBACK of success: late ones, and a broker's whole backlog.

| option | why not |
| --- | --- |
| A second lease for added sensors | Removed sensors would be missing for ever. It does nothing for a handover. |
| The old lease lingers for the lateness | The successor cannot have the same sensors meanwhile, and the lateness may be days. |
| Hold finality, and start after the last row | It saves the backlog, but not a reading that is late by one round. |
| Gateways talk to each other | A new port, address and key, where both already reach the collector. |

So the goodbye carries a bequest: the filled cells, as a note that the ledger keeps and does not read. The old lease stays in force
until a waiting gateway takes its seal and the note in one log entry. In an edit the gateway is its own heir and keeps its cells on
disk, so the note's size limit does not touch it.

The audit also froze a gateway for longer than its lateness. It woke and sealed by the clock before it read the broker. A gap
between two steps now counts as a restart does.

## What the simulator found

`grove-sim-gateway` passed its first 300 seeds, and failed 5 of 6,000. A standby that withdrew said goodbye under a token that
had never been granted, which left no trace in the log. An earlier request of its own then arrived, and took a binding lease that
nobody would ever end. The ledger now remembers such a goodbye.

## What it cost

`bench/gateway/throughput.py`, one run each, back to back, at a load average near 57, in readings/s until saved:

| load | 0.2.0 | now |
| --- | --- | --- |
| 50,000 lines a request, one sender | 2.3 million, 48 MB | 3.0 million, 32 MB |
| the same from four, in gzip | 6.0 million, 97 MB | 5.5 million, 57 MB |
| 1,000 lines a request, one sender | 851,000 | 926,000 |

The parser changed in between too, and the last row fell to 140,000 to 240,000 while others used the disk, so these show only
that nothing got much slower. Passing a round needs a sync of its own. It waits 2 ms for a sender's to ride on.

## Starting under clocks that are ahead

The settled clock began with the collector's time, so a restart or a handover in a leap sealed up to the wrong time. Storing the steady
clock's offset would cover only restarts on one boot. Taking every absence for a leap would delay finality by ten times the absence. So a start goes on from its last
service, and only a gap over the lateness waits: for a timestamp that confirms the clocks, or for the lateness without one that contradicts them.

The test with a leap of 10 days then failed in a handover. The bequest spent its room on empty pages of cells, newest first, and sealed the true rounds
behind them. It now names only pages that exist. A gateway's very first start has nothing to compare with.

## A clock that is ahead across a restart

Three of 28,000 gateway seeds stalled in the same way. A gateway whose clock was an hour ahead crashed, came back with the collector out
of reach, and so took readings without a time into rounds an hour ahead. Its next edit or handover waited for those rounds.

Bounding the present by the last service was weighed and not built: rows stand still while a broker is away, so the bound could refuse
true readings in an outage. The spool now keeps the clock's lead over the collector's, and a restart subtracts it, unless that gives a time
before the last service. The three seeds pass. A clock that jumps while the gateway is down looks like a long absence, so it waits for an answer.

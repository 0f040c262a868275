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
outvote it. A gateway that starts under such a leader has no third witness, and believes it.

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

An edit replaces the lease, which seals its rounds early. A second lease for the added sensors would avoid that, but removed
sensors would then be missing for ever, and no round would be full again.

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

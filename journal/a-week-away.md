# A site that is away for a week

**Problem.** A week's absence must delay no other site, and all of it must count. Nobody had run one through the new gateway and store.
`bench/admin/absence.py` does, on real processes.

| a way to pass a week | verdict |
| --- | --- |
| A faster clock for all processes | Every timeout would shrink with it, and a busy machine would then fail nodes. Not tried. |
| An origin a week ago | The gateway would take the week as late readings, which is another path. Not tried. |
| **604,800 rounds of 1 ms** | The counts of rounds and readings are true. Timers of a day, and summaries by the hour and the day, are not exercised. |

The collector needed no change. The gateway did: with one write a second it said that 80 million readings would fit its 512 MiB.
That is 2.3 days of 400 sensors. Each write made a strip of 6.7 bytes for each reading. Short rounds hid part of this, since a write then has several.

| option | verdict |
| --- | --- |
| A higher limit | 1.6 GB for an average site. |
| A limit that grows with the site | A small machine would be killed for lack of memory, and again at each restart. |
| Keep the backlog only in the journal, and read it back in pieces | The right end, since only the disk would limit it. It changes what a primary must hold before it serves. Not built. |
| **Merge a block's strips once three later blocks exist** | 0.63 bytes a reading, and no change on disk. |

Larger sites than 1,400 sensors still need `--spool-mib`.

## Runs

One each, with 400 sensors a site, on 32 cores at a load of 100 to 200 from other work. Every count, sum and sum of squares was exact.

| rounds | packed | the gateway's memory at the end | its disk | final after the return |
| --- | --- | --- | --- | --- |
| 140,000 of 1 ms | no | 217 MB | 232 MB | 30 s |
| 604,800 of 1 ms | yes | 210 MB | 927 MB | 123 s |
| 8,400 of 20 ms | yes | 47 MB, level from round 1,800 | 58 MB | 4 s |
| 840 of 1 s | yes | 41 MB, and rising | 5 MB | 1 s |

- The last run looked like a failure. Rows within the last credit are unpacked for sending, at about 70 bytes a reading, and that small campus gives over 1,000
  rounds of credit. With segments of 0.3 Mbit/s, memory stopped at 24 MB.
- At a real pace the disk takes 17 bytes a reading, probably most of them digests that prove retries.
- The replicas grew from 39 to 53 MB in the week. I took that for the absence, but they grew faster in a run with no site away. The cause was not found.

## A client that is ahead of the clock

It still delays an added sensor. Its rows are published as complete, and a query may group them with any series of their metric. So no sensor may
join before them. Holding completeness at the clock would end that, but a replay that runs ahead of the clock would then get no complete rows
while a site is away. That costs more than a sensor's late start, which is refused and loses nothing acknowledged.

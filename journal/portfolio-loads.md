# The portfolio's loads in `grove bench`

## The problem

The next target is the p99 wait of a connected site's reading, among a million sensors of which some are always away. The bench could not measure it.
It gave all segments the same loggers, cut only kernel links and only one at a time, and mixed a returning site's backlog into everyone's waits.

## Taking a site away

At full size links are paced, so there is no packet to drop. Only the last two options were built. The others were judged from the code.

| option | verdict |
| --- | --- |
| Kill the site's relays and start them again. | No. Closed sockets tell the neighbours at once, which is the easy case, and the relays lose what they held. Each start also rewrites a roster of 12,000. |
| Silence only the site's sources. | No. The trees would never need repair. |
| Pause the site's relays at its uplinks. | Chosen for paced links. Both the city and the floors meet silence. It is kinder than a cut in one way: the kernel goes on acknowledging packets. |
| Cut the uplinks in the kernel, all in one change. | Chosen for kernel links. |

At 2% of full size, with different seeds, the two gave a p99 of 1.10 and 1.11 s, 14 and 16 epochs, and 9.1 and 8.0 s to drain the storm.

A site may have no relay of its own, so a `Cable` silences sources that name a shared one. In a chain one site's outage cuts off others, so who is away is found
from the graph at each change. A ring, a chain, a mesh, a campus and a portfolio with no relays at its sites each ran with nothing wrong and one reset.

## Whose waits count

Each segment has one shared number: when it last came back. A reading that was due before that, and is saved after it, is backlog. All others count, those that
arrive during the drain too. That is strict on purpose, because a backlog must not starve live readings. The stored records did not change.

## Checking while nothing is final

The fingerprints take a few bytes a round, so they simply wait for the end. The samples of provisional rows did not scale. From the code: they asked for the same four oldest rounds,
190,000 rows, twice a second, and searched linearly for repeated series. They now keep to 8,000 rows a second and range over all open rounds. They also hold a complete row's
count against the final one, since complete rows are all that a portfolio's users see. A complete row's sums are not compared, only the final ones.

## Measured

Single runs on 32 cores that eight other jobs shared, with load averages of 30 to 480, so **the waits and drains are no verdict on the target**. Links had no delay or loss, and no gateway was killed.
Only the third run has the local surveys and the refusals in place of resets.

| | troubled | calm | troubled, after those | troubled, 5% of the size |
| --- | --- | --- | --- | --- |
| warm-up and measured time, s | 10 + 48 | 20 + 60 | 10 + 48 | 70 + 1,800 |
| load average | 80 | 260 to 480 | 130 to 310 | 30 to 480 |
| readings checked, none wrong or refused | 58 million | 80 million | 58 million | 93.5 million |
| connected sites' p50 and p99, s | 4.0, 24.9 | 43.5, 87.0 | 3.2, 30.1 | 0.62, 4.5 |
| the load's own delay, p99, s | 0.11 | 3.9 | 0.39 | 0.02 |
| the storm's length and drain, s | 16, 32.9 | | 16, 46.7 | 600, 3.7 |
| epochs and resets | 13, 4 | 8, 6 | 16, 1 | 434, 1 |
| cores: relays, replicas, load, checker | 11.8, 1.5, 4.1, 0.11 | 14.8, 0.8, 4.1, 0.10 | 10.5, 0.9, 3.3, 0.16 | 1.5, 0.3, 0.7, 0.03 |
| largest relay, first and last MB | 45, 144 | 60, 166 | 103, 222 | 25, 77 |
| largest replica, likewise | 964, 1,307 | 973, 1,295 | 1,181, 1,147 | 145, 290 |

A full-size run adds about 38 GB to the machine, and works with a limit of 20,000 open files. A relay has 2.4 MB of its own, of which 2 MB are the lab's huge page.

## What the runs showed

- The lab held up its own faults twice. `ss` took 4.5 s at each end of the measured time. On a thread, the first outage was 0.5 s late in place of 4.7 s. The status with the map,
  which is read before the leader is killed, took up to 7 s. It is on a thread too now, but that was not run at full size.
- I guessed that the slow start was the lab's. Half is: 34 to 41 s, mostly for keys and processes. The other 27 to 39 s go to granting 9,500 leases, against 6 s for half as many, and the collector leads that profile.
- I guessed that the load's 1.1 cores at a tenth of the size hid a hot spot. The profile is flat, with 44% in the kernel: wake-ups, sends and syncs. Nothing was changed.
- Single outages drained in a median of 1.1 s, but some took 63 s, and with loggers of 10 s about 9 s. That fits the gateway's keeping each flush in one wave after a slow verdict,
  so that it leaves at one round a second. It is the likely cause of the long run's p99, but that was not isolated.
- The largest relay grew in every run, and at full size came near the 256 MB at which it resets the campus.
- `level` compares the means of the first and last quarters, with 20% and 32 MB to spare. It passed the replica that doubled in the long run, so the first, most and last MB now stand beside it.
  The load's largest worker grew too, from 39 to 60 MB. It holds the spools of the sites that are away.

# Health by the clock and by measurement

Three minutes after its load was killed, a campus was "Healthy, none silent". Silence was judged by the last final rounds,
and those stand still with the load. Link load was the plan's model times the rate, so saturated links showed 1%.

## Silence

| option | why not, or why |
| --- | --- |
| One threshold | 10 s makes every 15-minute device silent. An hour hides a dead campus. |
| A declared period for each sensor | Few campuses declare one, and the default must be right. |
| Read the log's recent rounds at each status | It cannot see a habit longer than what it reads. |
| Learn each sensor's gaps as the log is applied | Chosen. It is in the checkpoint, so restarts and new leaders keep it. |

These were weighed on paper, and only the last was built. The usual gap is the second longest of 8. The longest would take one
outage for a habit, and the median would miss a device that reports in bursts. The price: until its second reading nobody can
know a device's habit, so one slower than 2 minutes is silent in between. We chose that over hiding a dead one for an hour.

A partial sets bits, and the bits are folded into times once a second. On kestrel-floors at 1,000 rounds/s the named functions
took 0.4% of a replica's samples in `perf`, half of that for checkpoints.

An absent gateway is found by its frontier standing still, and not by finality: a healthy gateway may keep rounds open for days.
The old alert looked for 4 minutes without a final round, which 15-minute rounds always gave.

## Link use

Relays count what they write, with the pacer's headers, and what their segments deliver. They report when a figure moves by a
step, through a token bucket. Measured with links limited by the nodes, one run each, on a busy machine, with a counter
patched into the leader:

| kestrel-thin-buildings at full speed | reports a second | bytes a second, before packet headers |
| --- | --- | --- |
| one token in 15 s, wire steps from 0.5%; seconds 20 to 40 | 50 | 1,196 |
| one token in 30 s, wire steps from 2%; seconds 30 to 60 | 10 | 226, or 0.08% of the collector's links |

We had guessed that a steady load would send nothing. At full speed blocks and trees take turns, and 3 s samples are noisy.

Dividing the rate by a link's whole use gives a poor filling rate, since at low rates most bytes are headers and probes: on
kestrel-thin 40 rounds/s used 22% of a link, which would say 185. So data is counted apart:

| campus | running at | estimate | reached at full speed |
| --- | --- | --- | --- |
| kestrel-thin-buildings | 40 | 306 | 282 |
| kestrel-thin | 40 | 1,791 | about 2,100, in the benchmarks |
| kestrel-floors | 40; 1,000 | 4,400 to 4,700; 4,927 | about 4,900, in the benchmarks |

Only the leader hears the relays, but the page is often opened on a follower. Putting the figures in the log would store them
for ever, and copies from the relays would triple their cost on the thinnest links. So replicas send each other a bulletin,
which also carries the leader's clock and their addresses.

## Prometheus and the page

One round's mean appeared in 2 of 63 scrapes. A window of a minute mends that for quick sensors, and doubling it to the slowest
sensor's gap mends it for slow ones. Provisional is a gauge and not a label, since a label that flips would restart each alert's timer.

With provisional rounds included, the page's rows flickered amber on a healthy campus, as the newest round was always on its
way. The page now asks for final rounds while the open ones will be final within 2 s. Clicks missed because rows were sorted
again each second and because what lay above them changed height. Both now stand still.

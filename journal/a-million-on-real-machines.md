# A million sensors on real machines

## The questions

These were written down before any machine was started.

1. Does the full portfolio keep its p99 through real gateways with two copies, over TCP with real round trips and loss, and with dashboards running?
   The targets are 1.6 s for near sites, 3 s at 600 ms when all is calm, and at most 0.6 s more for each round trip while other sites are in trouble.
2. How long do readings wait when the leader's machine loses power under that load, when hundreds of gateways lose a host at once, and when a region of
   hundreds of sites returns at once? The targets are 3 s for the first, and 10 s for near sites in the second. [At 300,000 sensors](real-machines.md#the-portfolio-across-wide-links),
   0.8.0 took 21 to 44 s and up to 139 s.
3. Is every acknowledged reading in every replica's final results after all machines have lost power?

**Why one machine cannot answer them.** The portfolio has 5,000 gateway processes and 12,000 relays. The earlier runs put that at about 140 cores, and our machine has 32,
so its runs at full size use the load's own gateway with one copy. Its kernel cannot delay or drop packets, so TCP's own resending has never met this size.
And a killed process keeps its unsynced writes.

**Answers.** At first the portfolio did not run at all. After the changes below it keeps its p99 when calm, and it loses nothing. A lost leader costs under 3 s except at 600 ms, and a lost
host under 7 s at near sites. **But with 500 streams open, the campus took two and a half minutes to recover from a power cut of all machines.** That is not fixed.

## Method

There were three runs of [`bench/gateway/wide`](../docs/dev/benchmarking.md#many-machines-with-real-gateways), each on 32 virtual machines at MTU 1500, with BBR. Each was first rehearsed
with 8,000 sensors in network namespaces on one machine.

| machines | cores of each | they ran |
| --- | --- | --- |
| 3 | 8 | the replicas |
| 2 | 6 | the 43 relays of the cities and cores |
| 14 | 8 | 1,734 sites at a round trip of 12 ms, losing 0.1% of packets each way |
| 4 | 8 | 524 sites at 40 ms and 0.3% |
| 2 | 8 | 196 sites at 120 ms and 1% |
| 2 | 4 | 46 sites at 600 ms and 2% |
| 4 | 5 | the loggers, with no delay to the gateways |
| 1 | 3 or 5 | the dashboards, and `grove status` every 5 s |

That is 227 or 229 cores. Run 1 had 214, since some machines were smaller. All runs together took 151 core-hours. A site's gateway ran on a pair of machines, with a lateness of 150 s, and all its relays on one of them.

- The median machine was 35 to 43% busy. But single machines had up to 55% of their time stolen for some seconds, and that shows in the longest waits.
- A lost machine was first cut off and then lost its power, so nobody got a reset. It takes a host from 248 gateways at once, and half of them lose their relays too.
- A logger gives a request up after 5 s, and then tries the other host.
- Waits until saved come from looking at every seventh site's spool every 0.1 s. That is only 6 sites at 600 ms, so their p99 over 10 s is their longest wait.
- 1% of the sites were away throughout, so no round was final before the end. Another 9% were away from 130 to 430 s, and from 130 s on a further site left every 10 s.

## Run 1: the leader never got going

This was ddc0ab11. The API stopped answering 15 s after the start, before any reading was sent, and never came back. The campus reset every 20 s, because relays got no verdicts.
Two minutes into the load the median reading had waited 21 s, and the p99 was 51 s. A power loss and restart of all machines ended in the same state. We took profiles and
stopped, so exactness was not checked.

No run on one machine had shown this, because the lab's load has no hosts that report. The cause was a loop: a slow answer makes every gateway ask more.

| part of the loop | evidence | change |
| --- | --- | --- |
| Each logged report walked all 9,500 leases with held values, and each entry with a report compared all their seats. | 26% of the leader's loop, and 47% of a follower's. | `RepeatBook` keeps its dormant leases apart, and reviews only leases whose version has risen. Both left the profile. |
| The leader answered every report that it had read before it read on. Reports go ahead of readings on each link, so the readings starved. | Reports took over 35% of the loop. The cores closed their links to the leader. | An entry answers 128 reports at most, and the rest wait. |
| A host changes its line every second while it has no answer. The leader took each line for a new asker, and answered lines that were closed. | The relays of one machine lost 140 connections a second. | The queue has one report for each host, which keeps its place and gets the newest line. |
| After 250 ms a host also asked the API, which has 1,000 connections for 5,000 hosts. | Handshakes took 2 of the leader's 8 cores, and 1,315 connections waited to be accepted. | A host whose relay has a route waits 3 s first. |
| After 5 s without service a gateway fetched the campus, which had not changed. | 2 to 3 cores of each replica. Our machines have 250 sites each, so a real site's slice costs far less. | It sends its version, and gets an empty answer. |
| Each logged survivor walked all the others. | Up to 7% of the loop after the restart. | It looks only at its own journal's. |

These changes were measured only together, since each trial needs all the machines. With them, all 2,500 gateways had their leases and second copies within 20 s of the founding,
and the API answered throughout.

We weighed two more changes and made neither. Relays could drop reports when their uplink is full, but a campus in overload would then never give out a seat.
And the replica could keep its coded slices, but that helps only machines with many gateways.

## Runs 2 and 3

Run 2 had these changes on top of ddc0ab11, and run 3 was 33ec27c4, which has other work too. Each had 720 s of load, and the same faults within 2 s of the same times.
Both had 200 queries a second from 70 s on, but run 2's were mostly held up by its readers until 155 s. Run 3 had 500 streams throughout, and run 2 only until 155 s.

| at, s | fault |
| --- | --- |
| 160, 201, 241 | Each replica's machine in turn loses power for 15 s. That struck the leader twice in run 2, and once in run 3. |
| 282 | A near machine loses power for 30 s. |
| 347 | A machine at 120 ms and one at 600 ms lose power for 36 s. |
| 404 | A region of 248 near sites is cut off from the centre for 100 s. Its loggers go on. |
| 564 | All 27 machines of Grove lose power for 10 s. |

In each run all 720,000,000 readings were acknowledged, and none was refused. The count, sum and sum of squares of all 34,200,000 final rows were exact on each of the three replicas.
No process ended by itself.

The table gives the p99 until a connected site's reading is saved, in seconds, for run 2 and then run 3.

| when | 12 ms | 40 ms | 120 ms | 600 ms |
| --- | --- | --- | --- | --- |
| calm, 20 to 70 s | 1.31, 1.26 | **1.98**, 1.45 | 1.58, 1.33 | 2.89, 2.73 |
| calm with dashboards, 70 to 130 s | 1.33, 1.30 | 1.38, 1.26 | 1.47, 1.42 | 2.86, 2.86 |
| the storm begins, 130 to 159 s | 1.36, 1.35 | 1.37, 1.33 | 1.50, 1.35 | **3.89**, 2.66 |
| the 10 s around the leader's loss, the worse in run 2 | 2.91, 2.57 | 2.45, 2.56 | 2.41, 2.80 | **4.28**, 2.79 |
| other sites, in the 17 s after the region returns | 1.48, **2.57** | 1.54, **2.59** | 1.71, **2.33** | 2.80, 2.59 |
| the 42 s from the power cut of all | 26, 78 | 30, 118 | 19, 70 | 22, 78 |
| the 115 s after those | 1.44, **89** | 1.63, **92** | 1.97, **93** | 3.58, **97** |

- In run 2's first minute, the gateways at 40 ms took 1.07 s to answer at the p99, and one of their machines had 55% of its time stolen.
- In run 3 a reading at 600 ms that was due just before the leader's loss waited 4.3 s.
- The region saved its backlog of 100 s within 4 s in run 2, and about 5 s in run 3.
- In the 20 s around the storm's return, the p99 at 12 ms was 1.8 and 3.3 s. That includes the returning sites' own first readings.

The hosts' logs say when each gateway served again after it had lost its other host.

| round trip | gateways | run 2 | run 3 |
| --- | --- | --- | --- |
| 12 ms | 248 | 4 to 7 s | 4 to 7 s |
| 120 ms | 196 | 4 to 8 s | 5 to 7 s |
| 600 ms | 46 | 5 to 8 s, and one took **14 s** | 5 to 8 s, and three took **12 to 14 s** |

The longest wait of a logger was 10.3 s, and 18 s at 600 ms. Sites that lost their relays too saved nothing until that machine was back.

### The power cut in run 3

In run 2 all was as before 30 s after the power came back, and a machine needs about 12 s of that to start its 850 processes. In run 3 the leader's machine stayed 76 to 86% busy on all 8 cores,
against about 30% in run 2. The campus reset twice because relays got no verdicts, and a core closed its link to the leader. Readings waited up to 143 s, and near sites' median wait was
still 2.5 s in the load's last 20 s. Queries fell 92 s behind. The API did answer `grove status`.

The likely cause is the streams. Every site's backlog changes many open rounds, and each stream reads all changed rounds again every 30 ms, even if it then sends nothing.
**We did not prove that:** we took no profile then, and the two runs also differ in their commits. The next step is to let a stream's pauses grow with the time that its last look took,
or to note which series an entry has changed. Then repeat this fault with and without streams.

## Streams repeated themselves

In run 2, 500 streams of one site each pulled about 1 Gbit/s, and starved the readers' Python. While a site is away all rounds are provisional. A stream sent a round again
whenever any of the 2,500 sites added to it, which was about 20 times a second, and a logger that flushes every minute touches 60 rounds. We stopped the streams after 85 s.

A stream now keeps a fingerprint of its newest 1,024 provisional items, and leaves out those that are the same. Meters are exempt, since their rows depend on other rounds.
In run 3 two Python processes followed all 500 with little work. But the replicas still read those rounds, and each used 3.4 to 4.6 cores. The p99 of a site's query, by periods of 10 s, rose to
2.4 s before the first fault. Between later faults it was mostly 0.1 to 0.4 s. Without streams it was 0.1 to 0.3 s. A reader whose replica lost power waited for its own timeout of 10 s.

## Wrong guesses

- We expected the regions' processors to be the limit, as in the earlier runs. The limit was the leader's one thread.
- We first blamed the flood of the API, which is what the earlier journal had found. It was a symptom, and the leader's loop was full with its own work.
- The p99 rose to 3.4 s when the storm's sites returned, and we took that for the known case of a returning site that holds up its city. All 15 slow sites that we looked up had themselves just returned.
- Loggers waited 10.2 s at a takeover, which looked like a broken promise. The gateways served again after about 5 s. That is just the loggers' timeout, so some gave up on the survivor and spent 5 s more on the lost host.

## Found beside it, and open

- When a key is replaced, both hosts of a gateway ask to go on alone, and the one with the old key can win. That segment's readings then wait for its bundle. A test had assumed that the primary wins,
  and failed in 2 of 16 runs on a busy machine. It now freezes the other host for that moment.
- A replica that catches up logs a line about every 25 ms.
- `Journals::has_young_twin` walks all journals, which was 11% of the leader's loop during the first start.
- Every read of open rounds walks all leases that have held values. That was the largest part of a query in a short profile.

## Not run

A machine that is destroyed and replaced, slow disks, and more than 12 minutes. Minima and maxima were not compared.

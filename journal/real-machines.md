# Release 0.3.0 on real machines

**Question.** Does an acknowledgment hold through faults that one machine cannot make, such as a power loss that drops unsynced
writes? And do the rates and the local repairs hold between 200 machines, with delay and loss?

All machines were virtual, at MTU 1500, and joined by tunnels that use their cores. Their speeds vary by up to a factor of 2. Each
figure is from one run. None is of the release's last commit.

## Faults under load

At 7e01352, on 19 machines, for 650 s. Six deployments of one generated campus (2,400 sensors, 160 relays, rounds of 100 ms) shared
the machines and so the faults. Three were fed through 12 or 13 gateways each, one on each machine with sensors, with a lateness of
45 s. Three were fed by `grove load` at 40 rounds/s with 1% skips. Senders ran on a machine that no fault touched.

`bench/gateway/acknowledged.py` fed the gateways by line protocol, with 3% of readings skipped and 5% up to 2 s late. It repeats a
request only until it is answered, and keeps the count, sum and sum of squares of what got a 204. Those were compared, for every round and
series, with the results as followed live and as read from each replica at the end.

| from, s | fault |
| --- | --- |
| 1 | Two buildings are cut off with their gateway for 603 s, in one deployment of each kind. The gateway loses power half way. |
| 15 | Power loss on a gateway's machine, then on replicas 1, 2 and 3 in turn. Every deployment loses its leader at least once. |
| 72 | A gateway's disk at 50 operations a second, and then its power is lost. |
| 102 | Three replicas' disks at 100 operations a second, and then all replicas lose power. |
| 155 | All replicas, and all gateways and relays but those cut off, lose power for 10 s. |
| 190 | Replicas 1, 2 and 3 are cut off in turn. Then the machines are split in halves, and then four one-way partitions follow. |
| 320 | Replica 4's machine is destroyed. Replica 1 loses power, and then all three that are left. An empty replica 4 joins at 430 s. |
| 450 | A gateway's disk is full, and a replica's. The gateway exits with 1, as documented, and is started again. |
| 495 | Clocks an hour ahead and an hour behind, on one gateway and one replica each. |

| fed through | replicas | buildings cut off | readings acknowledged | lost, doubled or wrong | refused |
| --- | --- | --- | --- | --- | --- |
| gateways | 3 | no | 14,984,785 | 0 | 1,043 requests |
| gateways | 4 | no | 14,983,783 | 0 | 1,045 requests |
| gateways | 3 | yes | 14,955,443 | 0 | 1,238 requests |
| `grove load` | 3 | no | 61,775,256 | 0 | 0 |
| `grove load` | 4 | no | 61,776,123 | 0 | 0 |
| `grove load` | 3 | yes | 61,777,534 | 0 | 0 |

No override was needed. After the cut, the ten minutes of rounds were final within about 2 s behind gateways, and 10 s under `grove load`.

### Two wrong clocks closed an hour

The refusals were a fault. One gateway's clock was an hour ahead, which alone did no harm. Once the leader's was ahead too, that gateway
sealed an hour of rounds, and answered every true reading with `refused:late`. Putting both clocks right could not take the seal back.
The status also called that gateway absent while it was attached; that was not looked into.

Since 2bc46fa, sealing does not leap with the clocks. At a1d3185, on 4 machines, all gateways' and replicas' clocks were put an hour ahead
for 30 s. Then all three machines lost power, and then one again. No request was refused, and the 1,978,930 acknowledged readings were
exactly the final ones. So were 8 million of `grove load`. The longer run was not repeated.

## 200 machines

At 7fd0899, with relays on 200 machines of one core and replicas on three of four cores. Round trips took 4 ms, and 0.1% of packets were lost
each way. Links were the kernel's. Each host loaded its own segments, for 10 s of warm-up and 60 s measured. No reading was refused.
[figures/real-machines.jsonl](figures/real-machines.jsonl) has the raw figures.

| campus and load | rounds/s | of the bound | efficiency | p99 to saved | p99 to final | epochs | readings checked |
| --- | --- | --- | --- | --- | --- | --- | --- |
| kestrel, room values, full speed | 16,702 | 321% | 94.5% | 459 ms | 565 ms | 2 | 29 billion |
| kestrel, 5% skips, full speed | 5,547 | 106% | 95.1% | 713 ms | 852 ms | 2 | 9.3 billion |
| kestrel-x10, 40 rounds/s | 40 | | | 98 ms | 397 ms | 33 | 672 million |
| kestrel-x10, full speed | 3,001 | **58%** | 52.6% | 1.13 s | **14.4 s** | 46 | 60 billion |

- No sum was wrong. The run with skips has two complaints, both that replica 2 stopped listening while the results were read back. Our
  script was stopping the lab at about that time; we did not keep the replica's log. The live results and the other two replicas were exact.
- **kestrel-x10 misses the 80%.** The busiest machines were 98% busy, tunnels included, and the median 72%. Release 0.2.0 had 78% on 235
  machines without added delay or loss, so the two do not compare. Processors may not be the whole cause: rounds became final in bursts,
  with pauses of up to 14 s, and the slowest reading waited as long. We did not find out why. Later commits, such as e4ab2ca and b5c2a71, change
  silence and credit under overload, and were not run at this size.
- **kestrel-x10 repairs with no fault injected,** about every 2 s at 40 rounds/s, mostly for a link that was silent or lost. Lost packets on some
  of its 10,560 links are the likely cause. No repair was a restart, and 2,571 readings were sent again.

### Machines that lose power every 4 s

kestrel at 40 rounds/s for 60 s, with paced links. Eight machines, with 19 relays between them, lost power in turn, 14 times in all, and were started
again 2 s later. They held floors' relays, four buildings' heads and a district's relay. Their segments were loaded from a spare machine.

`grove check` knows no victims across hosts, so we added up the hosts' records in groups. A host is a bystander if none of its segments crossed
those relays in any plan, sampled once a second.

| sensors | how many | p99 to saved | longest | readings resent | calm p99 |
| --- | --- | --- | --- | --- | --- |
| bystanders | 18,322 | 61 ms | 90 ms | 0 | 64 ms |
| on hosts with a path through those machines | 4,909 | 778 ms | 3.5 s | 53,546 | 62 ms |
| at home on those machines | 769 | 2.7 s | 4.8 s | 14,288 | |

The bystanders' target, 1.5 times the calm p99 plus 20 ms with nothing resent, is met. All 62 million readings were exact, in 35 epochs with no restart.
The victims' figures are over the whole run, not the 2 s after each fault, and some of them had no relay left until the machine returned.

The calm column is weaker than the rest. It is from 30 s afterwards, in which half the hosts began 5 s after the others by our mistake, so its sums could not
be checked. A first calm run began before replica 1 was up and had waits of 12 s; we left it out.

## Not run

500 machines. Room values on the other four campuses. MQTT, standbys and handovers under these faults. Any run three times.

# The portfolio across wide links

**Question.** Does the troubled portfolio keep its waits and its exactness across round trips of 12 to 600 ms with loss, while gateways' and replicas'
machines lose power or are destroyed?

**Why one machine cannot answer it.** The lab's links have no delay or loss, so [the portfolio's waits](portfolio-waits.md) were all measured without them.
A killed process keeps its unsynced writes, so no run of the new journal or store has met a real power loss. And at full size the relays, the load and the
replicas share 32 cores, so a wait there may be the scheduler's.

**Answer.** It keeps its exactness, and not its waits. The largest run also left the API flooded by its own gateways.

## Method

Three runs of [`bench/gateway/wide`](../docs/dev/benchmarking.md#many-machines-with-real-gateways), each on 11 virtual machines at MTU 1500: three replicas, one for the cities' and cores'
relays, one for the loggers, and two for each of three regions. A region's round trip to the centre was 12, 120 or 600 ms, and it lost 0.1, 1 or 2% of packets
each way. Every site had a real gateway on both machines of its region, with a lateness of 150 s, and all its relays on one of them. The nodes paced their links.

- A lost machine takes a host from a third of all gateways at once, and their second hosts share one machine. That is harsher than real sites.
- Tunnels use the machines' cores, whose speeds vary by up to a factor of 2. One replica of run 3 had up to 39% of its time stolen.
- A site is away while its head relay is paused. Its gateway still reaches the API, which a real outage would prevent.
- Waits until saved come from looking at the spool every 0.1 s, at every fifth site in run 1, all in run 2, and every eleventh in run 3. They assume that the oldest readings leave first.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| commit | 120eeae5 | 120eeae5 | e18e05cf |
| sensors, sites | 100,000, 250 | 24,000, 60 | 300,000, 750 |
| cores in all; of a region's machine | 23; 2 | 21; 2 | 54; 7 |
| a region's machine was busy for about | 65 to 97% | 30% | 50 to 65% |
| seconds of load; of the storm | 840; 100 | 540; 40 | 1,200; 600 |
| sites away throughout | none | none | 8 |
| power lost by | two regions' machines, each replica in turn, a whole region while cut off, all ten machines | four regions' machines, two of them silently | the leader, a region's machine, all ten machines |
| destroyed and replaced | a region's machine with the leader | both of a region, one after the other | a region's machine with a replica |
| readings acknowledged | 84,000,000 | 12,959,912 | 360,000,000 |
| wrong rows on any replica | 0 | 0 | 0 |
| readings refused | 0 | 66 | 0 |

The count, sum and sum of squares of every round and series were compared with the loggers' record. Ten rows of run 2 had a partly refused request, and were
only held between bounds. The check found a request that we dropped from the record, one that we doubled and one that we changed. In run 3 it could only be
made once the gateways were cut off from the API.

A reader with `--follow --complete` got each row of one series a site once, with its final count and sum. In an earlier rehearsal it got none. The likely cause
is that a new gateway keeps the rounds before its first reading open for its lateness, and that rehearsal was shorter.

## Waits

The p99 until a connected site's reading is saved, in seconds, from 10 s into the load. The targets are 2.5 s, and 3 s after the leader's death.

| when | 12 ms | 120 ms | 600 ms |
| --- | --- | --- | --- |
| run 1, single outages only, for 134 s | 1.4 | 1.4 | 2.7 |
| run 1, until the first machine's fault | 4.0 | 2.8 | 3.6 |
| run 2, the same | 1.8 | 1.5 | 4.5 |
| run 3, the same | 2.8 | 1.5 | 3.3 |
| run 3, until the storm's sites return | 1.5 | 1.5 | 3.1 |
| run 1, the 90 s in which three leaders lose power | 4.9 | 4.6 | 10 to 14, by machine |
| run 3, the 50 s around the leader's power loss, with a second election | 44 | 21 | 21 |
| run 1, the minute in which all lose power for 10 s | 30 | 30 | 34 |
| run 3, the same, over two minutes | 47 | 104 | 42 |
| run 3, from the loss of two machines on, one of them at 120 ms | 25 | 103 | 41 |

## Pauses of intake

The longest gap between a site's acknowledgments after one host is lost, as the median and the worst site, in seconds. It includes the loggers' period of 1 s,
and after a silent loss their timeout of 5 s. The promise is 10 s.

| run | loss | round trip | the site's relays stay | they are lost too |
| --- | --- | --- | --- | --- |
| 2 | power, with resets | 12 ms | 3.4, 3.8 | 3.9, 4.1 |
| 2 | silent | 12 ms | 6.2, 6.4 | 6.3, 6.7 |
| 2 | destroyed, the worse of two | 120 ms | 6.1, 8.5 | 8.7, **12** |
| 2 | power, with resets | 600 ms | 4.0, 6.2 | 5.7, **11** |
| 2 | silent | 600 ms | 6.1, 8.5 | **14, 26** |
| 1 | power, with resets | 12 ms | 4.0, **15** | 6.8, **27** |
| 1 | destroyed, with the leader | 120 ms | 6.8, **11** | **12, 16** |
| 1 | silent | 600 ms | **12, 24** | **15, 30** |
| 3 | power, with resets | 12 ms | 8.5, **12** | **10.2, 12** |
| 3 | destroyed, with a replica, during the flood | 120 ms | **33, 90** | **54, 139** |

In run 1 a surviving machine had no idle time, so run 2 was made small enough to tell the processors from the protocol. With cores to spare the promise
holds while a relay is left. Without one, each question to the collector takes a new TLS connection to its API.

## Gateways flooded the API

In run 3, from a minute after all machines lost power, `grove status` mostly said that no replica answers. It and `grove results` still failed ten minutes after the load and
the last outage had ended. The status worked within 17 s of our cutting the regions off from the replicas. There were at least four elections with no fault of a replica
just before them. Rounds did become final.

One replica had 212 threads and about 260 connections to its API, nearly all from the regions at 120 and 600 ms. Its two cores went to TLS (20%), to the allocator (17%) and
to cutting slices of the campus. A host gave a request up after 2.5 s, and made another within a second, for ever, while the replica still did the work of the first.

A host now rests after a request that fails slowly, for 1 s and then twice as long each time, up to 30 s. Towards a silent API that is about a fifth of the requests.
A test with one gateway shows the rest. **The run was not repeated,** so it is not known whether that ends the flood. The replica still has no limit on such work.

## Other findings, all open

- **Both hosts of a new gateway served for 5 s.** They started 0.4 s apart at 600 ms, and each began a journal and took one of the two segments. That caused run 2's refusals.
  We forced it on one machine, by letting each host reach only half of the relays, and neither the other host nor the API. The two joined 8 s after the cut ended, and the final counts
  were those of the 11,431 acknowledged readings.
- **A returning site may hold up its city.** In run 1, sites at 12 ms waited up to 6.8 s for about 10 s. Just then a site that was back from the storm filled its spare link
  of 0.128 Mbit/s to their city. We did not trace it.
- **The end of a backlog trickled.** A site at 600 ms that had been away for 20 minutes saved nearly all of it within 27 s. The readings of about ten rounds then left at a round's worth in 17 s,
  after the load had ended. The status called five more sites behind. We did not trace it.

## Not run

Full size: at this cost it needs about 140 cores for the regions alone. Replicas of more than two cores. Any run twice. Minima and maxima were not compared. A replaced replica kept its key.

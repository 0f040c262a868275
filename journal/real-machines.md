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

# What a repair costs in waits

**Problem.** [Local repair](local-repair.md) left victims waiting for seconds at peak load, and bystanders felt edits and churn.

**Method.** `grove bench` with kernel links, on virtual machines of 8 cores whose speed varies, one experiment on each. Every figure
is from one run of 16 to 24 s, and a list gives each fault of that run. *Before* is the first version of the measured flow control,
not 0.3.0. Misses were traced with `build/bench/simulated_campus --faults ...`.

## Each change

The first three were built together, along with some fixes to the flow control. Each row is the trouble that its change is for.
The last was measured by itself, and its gain is within the noise. It stays because a survey on thin links can outlast any fixed wait.

| change | trouble | before | after |
| --- | --- | --- | --- |
| No wariness if the silent peer's machine acknowledged everything | tenants at 250%, the busiest relay paused three times: surveys | 129, 627, 606 ms | 112, 117, 117 ms |
| | victims' p99 | 1.11, 1.26, 1.31 s | 0.60, 0.63, 0.56 s |
| A link's rate changes in place | buildings, untidy at 100%, a better plan every 4 s: p99, calm 0.75 s | 1.11 and 1.36 s | 0.61 and 0.70 s |
| A survey is delayed once for slow links | tenants at 250%: a survey without a failure | 145 to 160 ms | 69 to 76 ms |
| Orphans wait for four surveys | tenants, untidy at 33%, two inner relays killed 0.3 s apart: victims' p99 | 0.55 s; on thin 0.51 s | 0.58 s; on thin 0.48 s |

## Who repairs the plan

Mending the trees takes no account of load, and can leave a fifth of the rate. `repair_plan` does, but held up the leader's loop.

| option | outcome |
| --- | --- |
| Order the mended plan, and the best one in a later epoch (b138fe9) | Enough on the large campuses. On 40 simulated relays the second survey crosses links that the first plan has filled, and takes 0.4 s. |
| Hold the orders while `repair_plan` runs on another thread | Chosen, since one epoch does. In three simulated kills of the busiest relay, victims had waited 1.0, 1.0 and 1.1 s. Now two met their targets of 0.87 and 0.64 s, and the third took 1.06 s. |

A restart still repairs on the loop. No data flows then.

## What still misses

| trouble | measured | target | cause |
| --- | --- | --- | --- |
| tenants at 250%, the busiest relay killed | 0.40 s, from 0.49 | 0.3 s | The calm p99 is 0.22 s, and the survey alone takes 0.1 s. |
| the same, paused | 0.56 s, from 1.28 | 0.5 s | The same, after about 0.1 s to miss it. |
| the same, the leader killed | 0.99 to 1.6 s, from 1.75 | 0.6 s | All sources resend over links with little to spare, each when its own grant comes, so little merges. Starting in overload took the simulated peak only from 2.0 to 1.9 s. |
| two inner relays, untidy at 33% | thin 0.48 s, from 1.28; tenants 0.58, from 1.8; buildings 2.9, from 3.2 | 0.5 s | Single faults still reach 2 to 3 s. Those were not traced; the likely cause is a lost head, as below. |
| a relay killed every 2 s, tenants, untidy at 100% | bystanders 0.62, 0.88 and 1.8 s; earlier builds 0.49 to 5 s | 0.76 s | A lost head, as below. |
| kestrel at 180% | no figure | | 8 cores cannot carry it. At 5%, a kill, a pause and the leader cost 0.08, 0.23 and 0.18 s. |

`build/grove-sim-repair` holds campuses of 40 relays to such targets, and only 34 of 60 seeds met them,
so it is not among the tests. No pause met them. There the paused relay has links of 0.1 Mbit/s, and a survey waits five packets' time,
0.65 s, for an answer on each. The kernel's word that the probe was delivered could shorten that. It was not tried.

The locality simulator holds bystanders' waits only when a leaf fails. With inner relays that crash too, 1 seed in 1,000 failed:
bystanders waited 1.5 s in place of 0.44 s, which was not traced.

A head's loss can leave its building less than the offered rate, and then its waits grow for as long as it is down. That also passed for
overload once the head was back, because the rear had lost ground since before the failure, and so the floor stopped all bystanders.
The runs above were made before the flow control was mended for that.

## Other figures

- **Lost packets.** With 1% lost, two runs of 60 s had 0 and 1 repairs. No socket option is set, so older kernels should do as
  well; none was run. In the simulator, 1 of 20 such minutes had 2.
- **Memory.** Tenants at 50% with sensors 5 s late and a fault every 4 s, none of which restarts a replica: the largest replica had
  67 to 77 MB from 15 s to 300 s. With random faults of every kind it had 54 to 90 MB, and brief peaks up to 153. Nothing was changed for this.
- **20,000 relays.** `grove generate --relays 20000 --segment-mbps 0.15 --link-scale 0.1` has a bound of 78 rounds/s, set by its
  segments. At half of that, with a relay killed every second for 12 s, the simulator saved 99.9% of the offer, with no restart.
  Where links set the bound there is still no figure. With `--link-scale 0.01` the simulator was stopped at 18 GB. With `--bound 80`
  a packet takes 1.4 s, and even 1,000 relays saved only 20% of the offer in the 10 s measured, in which no survey ended.

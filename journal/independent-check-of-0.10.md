# An independent check of 0.10

Someone who wrote none of the code listed the promises, recorded what clients sent and got back under faults, and held that record against them.
The check found one wrong answer and one silent loss on ddc0ab11. The wrong answer is fixed. The loss remains possible, but the status now names it before the operator confirms it.
On the last code, 33ec27c4, fifteen runs with 7.7 million acknowledged readings showed no other loss, no double count and no wrong answer.
From there to 3879cb5c, the programs changed by one call of `reserve`. [An earlier check](#the-earlier-check) had neither restores nor losses of power.

## The method

Each run installs the bundles of `grove init` on 19 machines: up to five replicas, eight relays, and three gateways of two hosts. Each machine has its own network namespace, boot id and steady clock.
Replicas and hosts also have their own ext4 disk. A loss of power shuts that file system down without flushing its log, so unsynced writes are really gone. An old disk is an earlier image of it.
Before a group of machines loses power, most of their syncs are delayed by 0.3 s, so that an answer before its sync would show.

About 370 sensors report five times a second, and up to 1,850 in two runs. They use line protocol over TLS to either host, with and without timestamps, MQTT, a binding Python sender and `grove send -`.
A sensor that moves is written to all three gateways at once. Each sensor of a series has its own two bits in every value, so a sum shows which readings it has, and how often.
Readers keep every answer: final pages, random queries that are later repeated, PromQL and three streams, partly with a tenant's token.
The checker works out every figure from the manual's words. It shares no code with Grove or with bench/machine_loss, and it is not in the repository.

| promise | check |
| --- | --- |
| An acknowledged reading is in its final round once. | Each reading that got 204 or `saved`, or that a broker or the binding sender took, is in its row. No row has one that was refused or never sent. A second value for a round never gets 204. |
| Count, sum and squares describe the same readings. | All three, and the extremes with their sensors, are made again from the bits of the sum. |
| Rounds become final in order, and final or complete rows do not change. | Every such row that was read during the faults equals the last results. `final_below` falls only at a restore or an override. |
| An answer has all that was saved before the request. | Provisional rows have each reading whose `saved` came earlier. |
| An old or empty disk catches up before it answers. | The same checks, on answers from any replica. All replicas end with identical results. |
| A restore loses nothing of a gateway's, and an override after a power cut loses nothing. | The same checks. The binding sender sends again from the backup on, and nothing of it may be missing. |
| A retired gateway lists what it gives up. | Each missing reading of its HTTP writers is in `undelivered.csv`. What it had delivered survives a restore. |
| Held values repeat for `hold_s`, and an untimed retry counts at most once. | Each round of each held sensor, and each untimed value, is checked. |
| Totals, peaks, integrals and increases follow the manual, also after retention. | They are worked out from the readings, with zeros, spikes and replaced meters among them. |
| Windows, groups, rankings, single sensors and PromQL are exact, also from a cache. | The same, with each round's own tags. |
| A stream gives each row once and in order. | It must also have every row, and may end only at a restore or an override. |
| A tenant reads only their own rounds. | Rooms change hands under load, and the round of each change must fit the time of its command. |
| Sources are slowed or refused, and nothing overflows. | Three runs had links of 60 kbit/s and spools of 6,000 readings. Writers got 503 and lost nothing. No relay took over 22 MB. |

Three things are excused. The first is what a retirement lists as undelivered. The second is what waited at a retired gateway's broker while its rounds closed.
The third is that rows from before a restore are not compared with the last results if they have a sensor of `grove send` or of a retired gateway, unless they are single rounds.

## The runs

| | ddc0ab11 | 30ded117 | 33ec27c4 |
| --- | --- | --- | --- |
| runs, and their minutes | 27, 179 | 4, 20 | 15, 69 |
| acknowledged readings | 21.8 million | 2.2 million | 7.7 million |
| answers to queries | 132,950 | 19,046 | 71,277 |
| rows with totals or increases | 4.7 million | 0.6 million | 1.8 million |
| values of PromQL | 331,569 | 49,236 | 147,897 |
| one machine loses power | 88 | 10 | 32 |
| both hosts, all replicas or all machines lose power | 67 | 13 | 31 |
| a machine returns with an old or empty disk | 101 | 7 | 33 |
| kills, stops and pauses | 136 | 22 | 65 |
| cuts, in one direction or both | 181 | 23 | 62 |
| slow disks or processors, lost packets and full disks | 122 | 15 | 35 |
| `grove lead` | 22 | 1 | 20 |
| changes between 3, 4 and 5 replicas, most with the command or the leader killed | 9 | 3 | 22 |
| a host signs its journal over while the uplink is out | 39 | 5 | 8 |
| edits | 167 | 20 | 67 |
| restores, about half onto empty disks | 45 | 9 | 18 |
| a gateway is retired and comes back | 17 | 3 | 11 |
| overrides | 16 | 0 | 6 |

A second program made random sequences of nine edits with no faults, and checked 30 queries after each edit. It ran 48 sequences on ddc0ab11, where it met the wrong answer below once, and 25 on 33ec27c4.

**The checker can fail.** It found all 21 errors that were planted in a clean record. One was missed at first, because it lay past the last round that the checker judges.
With syncs turned off for 3 s before a loss of power, it reported 6,683 lost readings.

## What it found

| finding | on 33ec27c4 |
| --- | --- |
| A tag's first value did not reach the rounds before a sensor's move, so a query counted 4 of 8 readings. | [Fixed](bugs/late-tag-before-a-move.md). |
| A gateway was retired and came back. The one host with its old journal then lost its disk, and an older backup was restored onto empty disks. Rounds became final without 4,332 readings, and the status said that `grove retire --unheard` loses nothing. | The readings are still lost, since no copy is left. The status and the command [now say so](bugs/first-segment-ends-the-wait.md#a-loss-that-nobody-was-told-of). If that host is only off, nothing is lost. |
| A host signed over just after a restore, and returned empty. It got no copy until `grove retire`, and the status did not say that there was only one. | A known issue. Nothing was lost. |
| Both hosts got new disks, the collector was restored, and both then left and were started again. One waited for a spare at its own address until `grove retire`, while the other served with one copy. | Seen once on ddc0ab11. A shorter run of those steps did not show it. Nothing was lost. |

## Every long wait

Each wait of over 40 s was traced through the status and the logs. The last two findings above were Grove's. These were the others:

| wait | cause |
| --- | --- |
| Finality lagged by up to 70 s after reboots, in three runs. | The machines had no time server, so the replicas doubted their clocks, as the manual says. Later runs report one. |
| Finality took 40 to 50 s after a restore. | The pause of 30 s, the lateness, and writers that had got 503. In three runs it took longer, since a host was kept off on purpose. |
| Rounds waited for a retired gateway whose journal was lost. | That is right, since the restore had read the old logs. `grove retire --gateway` ended it, and gave up 4,523 readings, as it said. |
| A retired gateway did not serve after a restore. | The program waited for it before `grove apply` and `grove retire --unheard`, for which the status asked. Those ended the wait. |
| Both hosts lost power, and one returned empty, in three runs. | The manual asks for `grove retire` then, and the program did not run it. One run ended there. In the others the command ended each wait, and nothing was lost. |

Three runs ended early through the program's own mistakes, and are not in the table. One was the fourth wait above, one asked for a round that retention had dropped, and one ran out of rooms to tag.
In two others, it failed to copy a bundle onto a disk that it had filled itself, and went on.

## Changed tests

Every change of a test from ddc0ab11 to 3879cb5c was read. Those that are not listed are as strict as before, or stricter.

| change | verdict |
| --- | --- |
| In ddc0ab11 itself, the tests that plant bugs in the consensus write no report of their own. | Not looser. Each must still print a failed test, and ctest's own report still has it. |
| The simulator's auditor lets a sensor start again at the time of the entry before. | Looser by one entry, and justified. Rows become complete at an entry's end, and a start in a complete round is still a breach. |
| The gateway's simulator goes on when a campus lacks a sensor. | Looser, and justified. The program does the same, and only that one error is caught. |
| That simulator's operator starts the hosts that left before it retires their journal. | It covers less, and that is justified, since the guarantees ask for this step. The contract excuses no more. |
| The test of a replaced key pauses the host with the old key. | Looser. It removes a race, but no longer covers the case in which that host wins. |
| Two expected failures of the flow simulator have new seeds. | They name seeds that fail today. The former seeds pass, and this test no longer runs them. |
| The test of left-out beats is gone. | Its feature was taken back. |

## What was not checked

- The load was light, on a busy machine. Nothing here bears on the rate, or on limits such as a takeover within 10 s.
- No run had Sparkplug, Modbus, BACnet, a failing broker, a reserve or a third host, a wrong clock, a damaged file, new keys or an upgrade.
- Bundles were copied as the manual says for machines without systemd, and not by `grove install`.
- A loss of power drops whole unsynced writes here, and tears no sector.
- `expected` was checked only as an upper limit, and `coverage`, bands and `--hours` not at all. PromQL had five shapes of query.
- No backup was old enough for a journal to have dropped readings.

## The earlier check

Someone who wrote none of the code reviewed the changed tests, and then held a record of clients' traffic against the promises.
It found no loss, no double count and no changed final round. It found one wait whose status gives advice that contradicts itself.

### Changed tests

Every existing test, simulator check and audit that changed between 39b3b02c and 3e786179 was read. Those that are not listed are as strict as before, or stricter.
That includes `tests/audit/trial.py`, where only a message changed, and `mqtt_holds.py`, which now also checks the witness's value.

| change | verdict |
| --- | --- |
| The journal's simulator excused a commit without the partner whenever the code itself said that it went on alone. | Looser. Its author has mended it, and it now asks the partner's disk. |
| The tests of slow parts replaced expected failures, with grosser faults and 240 s of patience in place of 15 s. | Looser. The old faults are back, and the patience stays. In this check, such parts were named within 14 s. |
| The simulator's auditor lets a new lease start at the clock's round on a campus that goes by the clock. | Looser, and accepted. The guarantees promise just that, and it still may not start in a complete round. |
| Two expected failures now assert the refusal: a retry long after a newer write, and an upload that ended before the others. | These are documented limits now, and not fixes. |
| Gateway seed 8074943 and the takeover with a day's backlog are no longer run. | Smaller tests replace them. `backlog_delays_takeover` passes at the old size. |

### The record

The program uses the tests' helpers only to start a lab and to delay system calls. Four writers send line protocol to two gateways of two hosts each, and retry at either host. One `grove send` streams a third segment.
Each series has one sensor of each segment, so relays merge them. Each segment's values have their own two decimal digits, so a sum shows exactly which readings it holds.
A reader asks a random replica for the last 40 s of results every half second. One run had 52,000 series, three had 4,500, and the others had 20.

| promise | check |
| --- | --- |
| An acknowledged reading counts exactly once. | Each reading that got 204 or `saved` is in its row on every replica, with its value. No row has a reading that was refused or never sent. |
| Count, sum and squares describe the same readings. | All three are made again from the digits of the sum. |
| Rounds become final in order, and stay so. | No answer has a final round after a provisional one, and every final row that was read during the faults equals the last results. |
| An old or empty disk catches up before it votes or answers. | The same, and all replicas end with identical results. One member with an old disk and two removed replicas save nothing and do not serve. |
| Saving goes on through a change of replicas, and with two of five away. | All clients get new acknowledgments within 75 s of each fault. With two of five away, that took at most 1 s. |
| A host that stops in order lets its partner go on without the uplink. | The partner took writes within 5 s, and mostly within 3 s. A host that had signed over took none while its heir was away. |
| A new primary takes readings before it has read its backlog. | With 50 million readings in 130 MiB, it answered within 2.7 s. It refused all 2,477 conflicting values, and counted each reading that filled a hole. |

Twenty-four runs had 4.07 million acknowledged readings, and all passed. Their faults were these, partly at the same time:

| fault | times |
| --- | --- |
| A change between 3, 4 and 5 replicas: plain, killed and repeated, taken back, or with the leader killed | 299 |
| The leader is killed | 218 |
| A replica returns with an old or empty disk | 154 |
| Two of five are killed, paused or wiped | 54 |
| A power cut leaves one replica dead, with `grove override --all` if there are three | 46 |
| The replicas are split on kernel links, in both directions or one, during a change | 27 |
| Removed replicas run again beside a member whose disk is from their time | 13 |
| The lead is moved several times, with or without `--never` | 24 |
| An edit of the campus, with the leader killed | 55 |
| A leader, a relay or a host is slowed, or a leader or a relay is paused | 52 |
| The uplink is cut, a host is stopped or killed, and the hosts return in any order with current, old or empty spools | 103 |

As a control, both copies of a journal were destroyed and the gateway was retired. The program then reported the 375 lost readings.

The scripts `slow_leader_disk`, `slow_gateway_disk`, `lossy_node_stays_in_use`, `stopped_standby_stops_intake`, `retired_pair_acknowledges`, `backlog_delays_takeover` and `names_fail_after_blip` each passed once.

### The wait

1. The uplink is out, and host A is stopped in order. Host B goes on alone.
2. B stops, and A starts with an empty spool. The uplink returns.
3. B starts, and waits for its "spare", although A runs.

This is a lost disk together with a restart, so the wait is safe, and the manual has it. But the status gives two problems that disagree. One says that `grove retire` loses nothing,
and the next says that it gives up every undelivered reading. The first is right: the command ended the wait with no loss in both runs that tried it. The wording is still open.

### The checker's own mistakes

Six more runs stalled through the program's fault, and their records were not judged. One killed two of three replicas, and one gave `grove retire` wrong options.
Four put an old spool back as a new folder. The one whose log was read shows that the host refused that folder as a copy, as it should. Later runs put old spools back in place, and passed.

### What was not checked

- Most runs and all scripts used the programs of the five replicas' branch as it landed. Four runs used the branch that decodes edits off the leader's loop, and two used 48c9e276. None used the release's last commit.
- Killing a process keeps its unsynced writes, so no run had a real loss of power.
- The load was light, so nothing here bears on the rate or on full queues. No run had a restore, and replicas were changed only in labs, not through `grove install`.

# An independent check of 0.10

A helper who wrote none of the code reviewed the changed tests, and then held a record of clients' traffic against the promises.
It found no loss, no double count and no changed final round. It found one wait whose status gives advice that contradicts itself.

## Changed tests

Every existing test, simulator check and audit that changed between 39b3b02c and 3e786179 was read. Those that are not listed are as strict as before, or stricter.
That includes `tests/audit/trial.py`, where only a message changed, and `mqtt_holds.py`, which now also checks the witness's value.

| change | verdict |
| --- | --- |
| The journal's simulator excused a commit without the partner whenever the code itself said that it went on alone. | Looser. Its author has mended it, and it now asks the partner's disk. |
| The tests of slow parts replaced expected failures, with grosser faults and 240 s of patience in place of 15 s. | Looser. The old faults are back, and the patience stays. In this check, such parts were named within 14 s. |
| The simulator's auditor lets a new lease start at the clock's round on a campus that goes by the clock. | Looser, and accepted. The guarantees promise just that, and it still may not start in a complete round. |
| Two expected failures now assert the refusal: a retry long after a newer write, and an upload that ended before the others. | These are documented limits now, and not fixes. |
| Gateway seed 8074943 and the takeover with a day's backlog are no longer run. | Smaller tests replace them. `backlog_delays_takeover` passes at the old size. |

## The record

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

## The wait

1. The uplink is out, and host A is stopped in order. Host B goes on alone.
2. B stops, and A starts with an empty spool. The uplink returns.
3. B starts, and waits for its "spare", although A runs.

This is a lost disk together with a restart, so the wait is safe, and the manual has it. But the status gives two problems that disagree. One says that `grove retire` loses nothing,
and the next says that it gives up every undelivered reading. The first is right: the command ended the wait with no loss in both runs that tried it. The wording is still open.

## The checker's own mistakes

Six more runs stalled through the program's fault, and their records were not judged. One killed two of three replicas, and one gave `grove retire` wrong options.
Four put an old spool back as a new folder. The one whose log was read shows that the host refused that folder as a copy, as it should. Later runs put old spools back in place, and passed.

## What was not checked

- Most runs and all scripts used the programs of the five replicas' branch as it landed. Four runs used the branch that decodes edits off the leader's loop, and two used 48c9e276. None used the release's last commit.
- Killing a process keeps its unsynced writes, so no run had a real loss of power.
- The load was light, so nothing here bears on the rate or on full queues. No run had a restore, and replicas were changed only in labs, not through `grove install`.

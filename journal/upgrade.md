# Upgrading

## From 0.7.0

This one [converts](converter.md) every stored file. Each row is one run from the real 0.7.0, on a busy machine.

| check | result |
| --- | --- |
| `upgrade_check.py` by hand, as below, with each conversion killed once | 2,880,782 readings counted once. Saving paused for 4.5 s. |
| the same with systemd, and no kills | 3,507,806 readings counted once. Saving paused for 8.0 s. |
| a gateway that is cut off through an edit or a restore, before or after the upgrade | each acknowledged reading counted once |
| one that is retired meanwhile | 204 counted, and the other 40 are in `undelivered.csv` |
| a log of 28 MB | 1.8 s and 182 MB of memory. Its 4,880,000 rows read the same, byte for byte. |
| a log of 160 MB | 14 s and 188 MB of memory |
| a spool of two segments with 2,000,000 readings, beside a standby | 1.6 s and 76 MB of memory. Each counted once, and the standby became the second copy. |

### With a site cut off throughout

**Question.** Do the manual's steps, all eight, lose anything if one site cannot be reached until long after the others are upgraded?

**Method.** `upgrade_check.py -k throughout`, from the package of d6dac6b to 05dae952, on seven throwaway machines with systemd and ssh.
A firewall drops every packet between the others and one site's relay and gateway, from 25 s before the backup until 70 s after the new leader
is up. That is longer than the lateness and the grace. The site then has its link for 20 s on the old release, and is upgraded. The read token is
replaced, which gives each gateway its second copy, and every machine restarts in turn, as it would for a later 0.8 release.
The old sender and both gateways are fed all along. One run each, on a machine with a load of about 100 on 32 cores:

| check | result |
| --- | --- |
| a site cut off throughout | 13,080,971 readings counted once. Its spool had 1,826 at the backup, and 8,708 when it was converted. No round became final in the 70 s. |
| no site cut off: with systemd, and by hand with kills | 3,506,259 and 3,121,587 readings, each counted once. Saving paused for at most 8.0 s. |
| a cut-off gateway through edits and restores, five cases | 346 to 818 readings, each counted once |
| the same through a retirement | 210 counted, and the other 40 are in `undelivered.csv` |
| the samples of formats 1 to 8: a replica, a spool and a backup of each | all open whole |

**What failed, both times in the check.** The first run with systemd lacked 50 of one sensor's 249 MQTT readings, which looked like a loss
in the spool's conversion. The broker's log shows another cause. The check started `mosquitto_pub` for each reading, and managed 4.6 a second where
ten were due. The first missing one was so published about 20 s late, which is the lateness, and 5 s before the old gateway stopped. The gateway's own log
was not kept. The check now publishes all that are due together, and still demands every one. And it waited for `ready` during the cut, which is false while any relay has failed.

**Not shown.** No second 0.8 release exists, so the restarts in turn mix no releases. That they run side by side rests on the rule in CONTRIBUTING.md.

## From 0.3.0

**Method.** `tests/e2e/upgrade_check.py` follows docs/operations.md from the real package of 0248eb1 to 30a63db, in a fresh Debian 12
root. It runs on seven throwaway machines with systemd, and again with processes started by hand. The old Python client sends 80,000
readings/s throughout. Two gateways take prompt, late and held readings by line protocol, and others by MQTT. Every round's count
and sum is compared with what was acknowledged. One run each, on a busy machine:

| check | with systemd | by hand |
| --- | --- | --- |
| saving paused, with 3 s of waiting on purpose | 8.2 s | 3.5 s |
| readings, each counted once | 3,109,158 | 2,389,980 |
| spooled at the gateway on a relay's machine, which step 4 restarts while no replica runs | 200 | 202 |
| spooled at the gateway that is restarted last | 1 | 223 |
| final results from before, also from the old backup restored on the new release | unchanged | unchanged |

Nothing in the programs needed a fix. The manual had no steps for machines without systemd.

## From 0.2.0

**Problem.** The mesh's messages changed, so relays and replicas of the two releases cannot run together. A gateway of 0.2.0
acknowledges readings under a lease that can lapse, so it must not be left cut off while rounds close.

**Choice.** Stop the replicas first and start them last. No grace runs without a leader, and every source finds a new relay
by the time that there is one. Gateways follow afterwards, since the new ones need the new collector.

**Method.** `tests/e2e/upgrade_check.py`, as it was at 0248eb1, follows docs/operations.md on six throwaway machines with systemd. The old programs
(d34dec0) ran under the new package's units, since no old package was at hand. One run:

| check | result |
| --- | --- |
| from the stop of the replicas until all relays were back | 5.8 s |
| the old Python client, 80,000 readings/s throughout | 3,142,000 readings counted once |
| the old gateway, replaced with about 930 acknowledged readings in its spool | 9,090 readings counted once |
| final results from before | unchanged, and the same from the old release's backup, restored on the new one |
| the old manual's Python and C++ examples, with the old clients and the new | saved |

**What failed.** The new `grove status` stopped with a JSON error on an old replica, just when an operator needs it. It now
shows such replicas' own lines. That run is too short for a checkpoint, which `tests/e2e/test_stored_samples.py` covers.

## From 0.1.0

**Problem.** Nodes are replaced one at a time, so both releases run together. Version 0.2.0 keeps every format's version, yet it
adds optional fields to Hello, Request, Survey and Echo, has a new form of partial for dead sensors, and holds its frontiers
differently in memory. The simulator runs one release only, so it shows nothing about the mix.

**Method.** `tests/e2e/upgrade_check.py`, as it was at d34dec0, starts a campus from a build of 0.1.0 (2610414), then stops each node and starts it from
the new build (880f11d). It is not in CI, since it needs both builds. One run of each, with paced links:

| check | result |
| --- | --- |
| 16 relays, 6,000 rounds/s with dead and late sensors, from the old `grove load`. Replicas first, the leader last, each starting from an old checkpoint. | 368 million readings, 0 wrong, none refused |
| The same from the new `grove load` | 367 million readings, 0 wrong, none refused |
| Old and new `grove send` and the Python client, during and after each step, with a fifth of the sensors dead and a gap of 700 rounds after every 50 | 489,600 readings saved and counted once |
| The same with the relays first, against the documented order | the same |
| After each of these, every node is stopped and started | the same totals |
| With the log's start dropped, an empty new replica copies an old leader, and an empty old one a new leader | the open source's next rounds are right on all three |

Nothing needed a fix. The Python client is the same in both releases. The gateway was not run.

**What the mix costs.** Old nodes answer a Hello before a gap at once, and what the source then resends costs a repair. The source
stops trying for 30 s. With 100 gaps on 8 old relays, the new `grove send` took 2.8 and 3.9 s and caused one repair in all. The old
one took 4.3 and 3.7 s and caused none.

**What failed in the method.** The first runs passed without ever loading a checkpoint, since a replica writes one only every
32 MiB. The check now waits for one. And `grove load` cannot check a campus with a short retention, because it reads every round
again at the end.

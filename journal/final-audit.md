# The final audit

Each release was audited by a model that wrote none of its code, with `tests/audit` on kernel links. Every run is listed.

## Release 0.4.0: new histories, estates and parked readings

Commits are those of the product. Runs marked * had an 8-core virtual machine, several at a time. The others shared a 32-core machine
with builds, at a load average of 60 to 120. Seeds fix only the order and times of faults, so no run repeats exactly.

### What the audit gained

A gateway's faults excluded each other, so no handover had ever met a crash of either gateway, a dead standby or a cut of one segment. No
retired gateway had lived on, and no successor had lacked a segment. `site` now has these five faults. After each recovery it also
demands that `grove retire` spares a live gateway.

Two rules came with them. In a takeover with a crash or a cut, a PUBACK with an error may be a parked reading's, which must then count
if it was in time. And the operator starts a gateway again if a restore has undone its handover, as the manual now says.

### What it found

| | fault | state |
| --- | --- | --- |
| 1 | A parked reading got a 400, and then counted. | Mended: a request with no leased sensor gets 503. A mixed one still gets 400, which the audit does not send. |
| 2 | A restore just after a handover's goodbye stalls rounds, since only the old gateway's spool knows of it. | By design. The manual has the step. |
| 3 | A retired gateway that returned just before a restore became the owner again. Held values and extremes were wrong. | Mended by 3cdc823, by its author's reading of the logs. |
| 4 | **Twelve Sparkplug messages counted under each other's sensors,** with success. A broker crashed while the gateway was away, and lost a birth and just so much data that the sequence fitted. | Mended by 324306b, with a test. Its price: a backlog at QoS 0 counts only from its next birth. |
| 5 | A Sparkplug death did not end a hold. | The audit's node had skipped sessions. That is mended, and the gateway takes such a death too. |
| 6 | A retired gateway started while all replicas were down, and gave 204 for 412 readings that are in no result. | **Open,** and among the guarantees' open faults. |
| 7 | A PUBACK with an error is a parked reading's when a plain handover meets an outage, and it counts. | As now documented. The audit's check is unchanged, so it can fail on this. |
| 8 | A relay reached 26.7 MB, against 16. | Mended by fde9277: partials were circling. At 500 rounds/s a relay has 15.8 MB, where earlier releases had under 12. |
| 9 | A restore follows a retirement while the first segment is cut off. The successor yields, nobody serves for 20 s, and the retired gateway becomes the owner. | **Open.** The successor put 2,590 acknowledged readings into `undelivered.csv`, which a restore excuses. |
| 10 | As a parked segment got its lease, Sparkplug data was refused for 13 rounds, and one round kept an older value. | **Open,** and among the open faults. |
| 11 | A running gateway that was retired by force stayed in `confirming`, with no connection to a relay, and never stood by. | **Open.** Its successor served. |
| 12 | After two restores and a move, a provisional row that was `complete` gained a reading. | **Open.** That run ended before its record was judged. |

Three mistakes were the audit's own, and are mended: the node of fault 5, an operator who went on retiring after a failed command had
taken effect, and a snapshot that overlooked sensors that were unnamed at its first look. The last is inferred, since that answer was not kept.
A mover can also outwait the audit's 120 s behind two roll calls, which is not mended.

### Power loss

At 9491eca, on five one-core virtual machines and a sixth for senders, for 250 s. Two deployments of one campus (1,200 sensors, 50 relays,
rounds of 100 ms, three replicas, six gateways, a lateness of 45 s) shared the machines and so the faults. In the second each gateway had a standby on
another machine, and senders turned to it. `bench/gateway/acknowledged.py` fed and checked both.

There were 19 losses of power, which drop unsynced writes: of each machine alone, of all replicas with disks at 100 operations a second,
of all five within seconds, and of one twice in 4 s. There were 14 handovers, each followed within seconds by a loss of power.

| deployment | acknowledged | lost, doubled or wrong | refused requests |
| --- | --- | --- | --- |
| without standbys | 2,909,994 | 0 | 0 |
| with standbys | 2,910,195 | 0 | 0 |

That holds for the live results and for each replica's. It was one run, by line protocol only, and was not repeated on later commits.

### Runs while the code changed

Each is `tests/audit/audit.py RUN FOLDER --seed N`. "At" gives `--scale`, and named faults were the only ones. Most lasted 120 to 240 s.

| commit | run | result |
| --- | --- | --- |
| 9491eca | `site` 101 at 0.4, the five new faults | **failed**: fault 1 |
| 9491eca | `site` 201 at 0.4 and 202 at 0.25, without the new faults | passed, with 158 and 234 faults |
| 9491eca | `site` 203 at 0.25, restores, handovers and retirements, which was `hasty restore` | passed, with 41 |
| 9491eca | `site` 204, the same with moves and edits | **failed**: fault 2 |
| 9491eca | `site` 205 at 0.3, troubled handovers, edits and moves | **failed**: fault 1 |
| 9491eca | `site` 206 at 0.3, troubled handovers, forced retirements and restores | passed, with 101 |
| ac4721c | `site` 213 and 216 at 0.3, troubled takeovers; 210* at 0.4 | **failed**, all three: fault 1 |
| ac4721c | `site` 211* at 0.25 | **failed**: faults 4 and 7 |
| ac4721c | `site` 214 and 215 at 0.25, restores with handovers, and with retirements and moves | passed, with 21 and 70. The first start of 215 found a meter's port taken |
| ac4721c | `gateways` 207*; `doors` 209* | passed, with 68 and 75. Late readings took 0.41 s, p99 1.0 s |
| ac4721c | `faults`, `gaps` and the seven scenarios* | did not start: the checker had not copied a library |
| fc04a14 | `site` 218 and 219 at 0.3, troubled takeovers, edits and moves | passed, with 58 and 67. 9,967 parked readings counted |
| fc04a14 | `site` 220 at 0.3, handovers, edits and outages | **failed**: fault 7 |
| fc04a14 | the short `site` of `test_audit.py` | **failed**: fault 3 |
| fc04a14 | `site` 224* at 0.3 | **failed**: faults 6 and 7 |
| fc04a14 | `faults` 221* at 40 rounds/s and 222* at 5,000; `gaps` 223* | passed, with 56, 40 and 38. One recovery at 5,000 took 90 s, beside ten other runs |
| fc04a14 | the seven scenarios*, `collector-away` at 0.1 | passed. Overload gave 136% and 116% of the bound, with a fairness of 0.96 |
| a677865 | `site` 225 and 226 at 0.2, restores and retirements; 228 at 0.25, handovers and leaders | passed, with 83, 83 and 203 |
| a677865 | `site` 227 at 0.25, brokers, gateways and handovers | **failed**: fault 5 |
| c411d31 | `faults`* on kestrel, 230; at 0.3, 233; at 2,000 rounds/s, 232; `gaps` 234*; `gateways` 235* | passed, with 68, 204, 92, 108 and 137 |
| c411d31 | `faults` 231* on kestrel-thin | **failed**: fault 8 |
| c411d31 | `doors` 239* | **failed**: one snapshot, as above |
| c411d31 | `site` 236*, 237* and 238* | **failed**, all three: fault 9, the mover, and the operator who went on retiring |
| 5dd76b1 | `site` 240 to 242, with the faults of 227 | passed, with 172 to 176 |
| 0da7cf1 | `faults`* on kestrel, 301, and at 500 rounds/s, 306; on kestrel-thin, 231; at 2,000 rounds/s, 305; `gaps` 304*; the seven scenarios* | passed |
| 0da7cf1 | `site` 307 and 308 at 0.25 | **failed**, both: faults 9 and 10 |

### Runs on the final code

All had virtual machines. The last rows repeat four runs on b4bd6b0, two commits later.

| commit | run | result |
| --- | --- | --- |
| a0918ce | `faults` on kestrel, 301, and on kestrel-thin, 231, at 40 rounds/s | passed: 64 and 68 faults, 180 and 183 million saved, recovery within 1.9 s, relays within 12.8 MB |
| a0918ce | `faults` on kestrel at 500 rounds/s, 306; on the small campus at 2,000, 305 | passed: 78 and 53 faults, 1,821 and 183 million saved, recovery within 2.0 s |
| a0918ce | `gaps` 304; `doors` 303 | passed, with 58 and 69 |
| a0918ce | the seven scenarios, `collector-away` at 0.3 | passed. Overload gave 134% and 114% of the bound, with a fairness of 0.94 |
| a0918ce | `gateways` 302 | passed: 69 faults, 441,252 acknowledged and counted. Punctual readings took 12 ms, and late ones 0.43 s, p99 0.99 s |
| a0918ce | `site` 224 at 0.3 and 310 at 0.25 | passed, with 111 and 162 |
| a0918ce | `site` 211 at 0.25 | **failed**: fault 12 |
| a0918ce | `site` 311 at 0.3 | **failed**: fault 11. Its record had no breach |
| a0918ce | `site` with restores, handovers and retirements, 309; with moves and edits too, 312 | passed, with 21 and 94 |
| a0918ce | `site` with brokers' faults, 227; troubled takeovers, 313; no retirement or restore, 314 | passed, with 186, 77 and 269. In the last, 97% of held rounds allowed one value only |
| b4bd6b0 | `faults` on kestrel-thin, 231; `half-the-capacity` | passed: 68 faults, relays within 13.0 MB; 113% of the bound |
| b4bd6b0 | `gateways` 302; `site` 315 at 0.25 | passed, with 76 and 128 |

### Changes to tests since da1ef8c

All were compared with their predecessors by reading.

| change | finding |
| --- | --- |
| `grove-sim-repair` holds a repair's waits against a campus that never had the lost relays, if that is slower than the calm one. It passes over kills that leave a segment no path. | **Weaker.** The yardstick is the product's own plan, so a poor detour raises its own limit. It is still no test. Its case of a leader's death is stricter, and is one now. |
| The reference's test became three. | Weaker in one way: the manual need no longer list every option. Help must explain each, and no page may use one that does not exist. |
| `upgrade_check.py` starts from 0.3.0, not 0.2.0. | Stricter on results, which it compares by round, and on ways in. Nothing runs the manual's steps from 0.2.0 now, or the old release's client examples. |
| `test_present` refuses 11 old rows where it refused 2. Two tests of `grove send` give `--replay`. | As strict for the new behaviour, which the changelog names: a first file of up to ten times keeps its dates, and has its own test. The table of file formats no longer runs without `--replay`. |
| The simulator's roll follows the roll call with the product's own `RollCall`. | Weaker as an oracle: both would share a mistake in it. The gateways' simulator checks results without it. |
| The gateways' simulator. | Stricter: its operator retires no lease after a restore, it demands what a backup or a spool has, and brokers that reuse ids or full spools excuse no MQTT refusal. Looser twice: a reading without success may be in `undelivered.csv`, and an untimed one is matched to a lost history 2 s further back. A planted bug for the roll call was added, and dropped again because few seeds caught it. |
| The audit's `site`. | Stricter: restores fall into handovers, and excuse less. |
| A rival's segment is refused after 10 minutes, and parked until then. Heirs in a ring no longer wait for each other. Thrift's test went with thrift. Long frames no longer lengthen the wait for a source. | They follow new designs, and assert as much. |
| Two tests of Modbus set `modbus_no_value none`. | As strict. The new default is tested end to end. |
| The subscriber's skipped case runs; the silent building's alert goes through a real Prometheus. | Stricter. |
| The oversized chapter; the scheduled faults, which gained one so that sources still resend; the page's dimming, now timed; the allowance's measures. | As strict. |
| The readers' benchmark measures without readers on both sides of each crowd, with 50 probes for 20. | Fair, but its figures do not compare with earlier ones. |
| Two tests of Sparkplug, and its unit test, now demand that a backlog at QoS 0 is refused. | As strict, for a product that promises less: the first two used to demand that it counts. The swap has a new test. |
| The gateways' simulator excuses a node's refusals for the whole run once a birth came before the broker's mark was known. | **Weaker,** and needlessly. The excuse should belong to that birth: mark the readings that it describes, and only those answered on a later connection. |
| The gateways' simulator no longer excuses a backup's rounds, and an answer follows a restore only if there was one. | The first is stricter. The second corrects a demand that nothing could meet. `site` still has the first excuse. |
| The roll keeps a backup's bequest through the roll call. | It restates the ledger's new rule, so it catches a slip in the code but not in the rule. |
| Overload ends later; a source moves home only once its old rounds are answered. | They follow new designs, with more cases. Nothing asserts any longer that a source sends its hole while it waits. |
| The fragments of a row may take 1.5 times its size. | A new test, which was never committed with its first limit of 1.25. |

### Does the manual still call a loss a limit?

At a0918ce, yes. The guarantees' open faults are called faults, but five of their six rows describe a lost or doubled reading under default settings. Beside those, the manual
states as plain behaviour that a bridge's copy counts again if it comes when a reading is due, that a gateway with a clock ahead "loses" readings without timestamps, that a
handover keeps holds for 25,000 sensors of a segment, and that an acknowledged held value may be `refused:duplicate`.

## After 0.3.0: one owner, amended holds and waves

The gateway's ownership, held values, MQTT, Sparkplug and Modbus were rewritten, so the audit gained `site`. All runs shared one
32-core machine with other work, at a load average of 35 to 235.

### How `site` was built

The other runs tie results to `saved` verdicts, and repeats of held values have none. A series for each sensor would show every
value, but then nothing would merge in the trees. So four sensors share a series, each with its own digit in base 32. A wrong value
escapes one time in 31. Verdicts serve only to narrow what a restore or a retirement excuses.

Its weak side: with retirements and restores every few seconds, a quarter to three quarters of the held rounds allow more than one
value. Without those faults it is 1 to 9%. So run it both ways.

### What it found

| | fault | state |
| --- | --- | --- |
| 1 | A held value counted twice after a restore. By the code, a supplement could commit before its row, and a successor then filled the cell again. | Mended: it waits for its row. |
| | The first mend let the seal pass a waiting supplement, which an assertion caught. The second held the seal back, and a restarted gateway then stalled for good, since its rows wait for its stored promise. That one was on main for seven minutes. Neither showed in 400 or more seeds of the simulator as it then was. | The third holds the promise back. |
| 2 | Adding a sensor turned `complete` rows back to incomplete. | Mended. |
| 3 | A sensor moved to another gateway while its old lease was between goodbye and heir. A reading sent to both counted twice. | Mended in two steps. The new id waits for that heir. At first heirs that waited for each other were excepted, and still counted twice; see [moves in a ring](one-owner.md#moves-in-a-ring). |
| 4 | A restore that falls into a handover or a retired gateway's return stalls rounds until `grove retire`, or gives two owners for some seconds, and acknowledged readings go to `undelivered.csv`. | Mended in the main by [new histories](restores.md). Faults 2 and 9 above remain. |
| 5 | After a handover, the successor's claim of a segment was put off, probably for a sensor that had moved there. After 10 s that segment's other sensors were refused, MQTT's for good. | Mended: they are parked. |
| 6 | Just after a restore, a gateway acknowledged a Sparkplug death and went on holding the node's value. | A restore keeps the held values and drops the births, and a death ended only what a birth named. Without a birth it now goes by the sensors' names. Found by reading; the audit was not run again. |
| 7 | Beside late sensors, punctual readings waited two rounds. | Gone by 0e61b0b. |
| 8 | One late reading in a hundred waits 2.7 s, against 2 s. | Mended: thrift is gone. It was [the cause](#the-repeat-on-b2cc75a). |

### Checks that changed

- `stale` held all readings to 100 ms. Late ones now ride in later rows by design, and are held to a mean of 1 s and a p99 of 2 s.
- Where names are missing, `expected - count` had to equal the missing. Waves first brought `gateways` to that branch, and a removed
  sensor that is still delivered is counted but not expected. It may now differ by those sensors, as it could for `/v1/latest`.
- While `site` was being written, failed runs changed it four times. A 503 may come after a reading was stored. What a gateway
  takes before it learns of a restore may end in `undelivered.csv`. A frozen gateway reads a meter's answer on waking. And a restore
  waits for handovers, which is fault 4.
- For fault 3, the simulator's roll lets the ledger choose whether a claim waits for an heir.

### Runs

Commits are those of the product; a, b and c are the three mends of fault 1. Runs that name faults had only those.

| commit | run | result |
| --- | --- | --- |
| dcadfa0 | `gateways`, seed 1, 180 s | **failed**: `stale` at 0.88 s, and the count of the missing, both as above. 428,633 acknowledged, all counted |
| dcadfa0 | `site` at 0.25: without retirements and restores; seed 2; relays; brokers and gateways; retirements and moves | passed, with 54, 91, 54, 74 and 117 faults |
| dcadfa0 | `site` at 0.25, restores, handovers and edits | **failed**: faults 1 and 4; stopped |
| dcadfa0 | `site` at 0.25, retirements and segments | stopped: it tried to remove a segment that a gateway held, which is rightly refused |
| a | `gateways`, seed 2 | **failed**: faults 7 (p50 214 ms) and 8 (2.83 s) |
| a | `site`: seed 8; seed 9 at 0.4; the short test | **failed**, all three: fault 4. In the first, 154 acknowledged readings were in no result |
| a | `site`, seed 10 at 0.4 | **failed**: the assertion; stopped |
| a | `site` at 0.25 and 0.2, four runs with restores | **failed**: fault 2, the 503 and `undelivered.csv` as above, and an emptied segment that it had not retired after the restore. Three more did not start, during a rebase, and the short test once did not, probably since a meter's port was taken |
| b | `site`: seed 8; restores and edits at 0.25 | **failed**, both: fault 2 |
| b | `site`, seed 10 at 0.4 | **failed**: the stall; stopped |
| b | `site`, restores, retirements and moves at 0.25; the short test | passed, the first with 95 faults |
| c | `site`: seed 10 at 0.4; outages at 0.25 | passed, with 130 and 34 faults |
| c | `faults`, seed 3, 120 s; `doors`, seed 4 at 0.6 | passed, with 52 and 67 faults |
| fb204eb | `site`, seed 21, 200 s | **failed**: the frozen meter. Its record passes now. 107 faults |
| 0e61b0b | `site`, seed 1, 360 s | passed: 108 faults, 339,031 readings counted and 90,299 held rounds fixed |
| 0e61b0b | `site`, seed 2 at 0.4 | **failed**: fault 3 |
| 0e61b0b | `site`, seed 3 at 0.25 | **failed**: fault 6, in 7 cells. 329 faults |
| 0e61b0b | `site`, seed 4 at 0.5, without retirements, restores and brokers' crashes | **failed**: fault 5, with 3,245 needless refusals. None lost or doubled |
| 0e61b0b | `site`, `hasty restore` | **failed**: fault 4 |
| 0e61b0b | `gateways`, seed 2 | **failed**: fault 8 (2.73 s). Punctual readings took 18 ms, p99 51 ms. 825,074 acknowledged, all counted |
| the mend of fault 3 | `site`, seed 5 at 0.25 | passed, with 120 faults |
| the mend of fault 3 | `site`, seed 2 at 0.4, moves, edits and outages | **failed**: fault 3, where two heirs waited for each other |
| its second mend, run by its author | the same, and seed 3 | passed, with 69 and 86 faults, of which only 4 and 8 were moves |

### The repeat, on b2cc75a

A second model, which wrote none of the code, first compared the audit's promises with the brief and the guarantees. All five are there.
It then made each run once, side by side, with no limit changed. The load average began at 139 to 172, was under 35 after three minutes,
and rose to 170 again while only `collector-away` ran.

Each command is `tests/audit/audit.py RUN FOLDER`, and the first five add `--seconds 300 --seed 1`.

| run | result | figures |
| --- | --- | --- |
| `site` | passed | 107 faults; 283,097 readings counted; 73,999 held rounds fixed and 54,989 in doubt. Two restores, two wiped spools and four retirements excused 30,138 acknowledged readings, and 3,054 more were in `undelivered.csv` |
| `gateways` | **failed**: fault 8, with a mean of 0.78 s and a p99 of 2.85 s, at a load of 13 by the end | 107 faults; 736,849 acknowledged, all counted; punctual readings took 9 ms, p99 21 ms |
| `faults --campus kestrel-thin.json --rate 40` | passed | 116 faults, 291,320,217 saved, recovery within 5.4 s |
| `doors` | passed | 109 faults, 199,658 saved, recovery within 1.5 s |
| `gaps` | passed | 115 faults, 24,662,941 saved, recovery within 6.7 s |
| `twice-the-bound` | passed | 133.8% of the bound, fairness 0.94, memory growth 1.167 |
| `half-the-capacity` | passed | 121.2% of the remaining bound, fairness 0.907, memory growth 1.061 |
| `building-cut-off`, `collector-away`, `dead-sensors` | passed | others waited 0.075 s; recovery in 2.9 and 3.5 s; final after 62.8 s |
| `stale-partials`, `relay-returns` | passed | 16,221,768 and 1,472,051 saved |

Earlier releases ran `faults` on kestrel itself, and also at a high rate. Neither was repeated, nor was `hasty restore`.

**Fault 8.** A gateway turns thrifty for 20 s or more once a row has waited a second for its verdict. An outage does that as well as a full
link, and a thrifty sender's readings all take its longest shift. These runs of `gateways --seconds 60 --faults 20 --seed 1` show it:

| build | result |
| --- | --- |
| c9c6415 | stopped by the checker's own timeout at 200 s, unjudged |
| c364628 | **failed**: mean 0.91 s, p99 2.87 s. 50 faults, nothing lost |
| b2cc75a with thrift switched off, which is no fix, since thin links need it | passed: mean 0.41 s, p99 0.98 s. 50 faults |

**Changes to tests since f454881** were compared with their predecessors. The old limits were run again where the table says that they pass or fail; the rest is by reading.

| change | finding |
| --- | --- |
| The simulator's roll took the ledger's word on whether a claim waits for an heir. | Weaker: blind to fault 3. It now does so only if the log lacks the asker's former lease. |
| The audit called a reading late by its acknowledgment, so a slow answer excused itself. The locality simulator excused bystanders of a leaf. The gateways' simulator lost its lateness of a day. | Weaker than they had to be. All three are restored, and pass. |
| `grove-sim-flow` had three limits loosened, and 40 seeds for 60. | Weaker. The first limits are back, and seeds 35, 37 and 39 miss them. Like `grove-sim-repair` it is not among the tests, so nothing guards what it checks. |
| The false-alarm simulator allows one needless repair in 60 s of lost packets, where it allowed none in 30 s. | **Weaker, and still so.** Seed 16 fails the first limit. |
| `stale` gives late readings 1 s on average and 2 s at p99, not 100 ms. | Weaker, as the design of waves asks. |
| `expected - count` may differ from the missing by the removable sensors. `site` has four excuses. | The first, the 503 and the frozen meter correct the audit. The other two, `undelivered.csv` around a restore and the wait for handovers, leave faults of the product out of the default run. |
| The gateways' simulator has a new model. | Stricter without restores and retirements. With a restore it demands nothing that was sent before it, even before the backup, and its operator retires leases that would stall. Its rounds last 50 ms or more. |
| The test of recent readings lets one be remembered for 5 times the kept number, not 2. | The old line fails, and a bound on bytes replaces it. Its pace is 50,000 a second, above which a restart now keeps only the proofs of whole batches. |
| A rival's segment is refused after 21 s, not 11. A leaving lease's last row may be 4 s ahead, not 1. | Looser, following new designs. The second now also forbids supplements. |
| The survey's test of a link that seemed slow became two. | Stricter: late reports must not make a link slow, and a link that truly was slow has the old deadline. |
| The channel, the relay's credit, the spool, held values, the ledger's moves, three wordings, the planted bugs' messages, and a simulator's exit at its tenth failure. | As strict. |

## Release 0.3.0

This release promises that a gateway's 204 or PUBACK binds, so the audit gained `gateways`, which holds every one of them against
the results. All runs shared one 32-core machine with other work, at a load average of 30 to 145.

### How `gateways` was built

The existing checker already proves that the results are exactly the readings that heard `saved`. So the new judge only has to tie
`saved` to what devices were told, and trusts no verdict: a wrong one shows in one of the two halves. A PUBACK is read on the wire,
by a tap between Mosquitto and the gateway, and a message's number travels as correlation data so that payloads can be equal.
A timestamp makes a resend harmless by itself, so doubles are looked for with sensors that send one value and no time.

The gateway's manual said that a handover and an edit seal rounds early. The audit did not excuse the readings that this dropped,
since they had got a PUBACK of success. Until e011b60 it did excuse a 400 for that cause, and a PUBACK for a message that was too late. Now it excuses neither.

**It found four faults in the product.** The first two broke promise 1 for MQTT, and e011b60 fixed them. No reading that got a 204 was lost, and none counted twice.

1. After a handover or an edit, readings within the lateness got a PUBACK and were `refused:late`. These were late ones, and the broker's whole
   backlog if the handover had to wait for the collector.
2. A gateway frozen for longer than its lateness sealed by the clock on waking, before it read its broker's backlog.
3. A gateway that gets SIGTERM can answer a valid write in flight with 400, which tells the sender not to retry.
4. Under overload, buildings no longer get equal rates. It began between dc97236 and 7cc0021, where 41d1229 is the one change to flow control.

### Can it fail?

| build | result |
| --- | --- |
| 0.2.0, with a gateway for each segment, a lateness of 2.5 s and only the faults that it has features for | **caught**: 35,764 of 133,893 acknowledged readings lost in 11 faults, after 204s too |
| ba9f15a unchanged, with only lost PUBACKs as faults | passed, with 841 redeliveries |
| the same, with the subscriber's receipts ignored | **caught**: all five clockless sensors counted too often |
| the same, dropping a connection's 1,500th message | passed. Connections were reset so often that it probably never fired; that build did not log it. |
| the same, dropping each process's 700th message, and logging it | **caught**: all four |

### Runs

Scales and times are the defaults unless given. Commits are those of the product. "Lost" is `acknowledged-but-lost`.

| commit | run | result | figures |
| --- | --- | --- | --- |
| cfc0ce2 | `gateways`, scale 0.25, 20 s | **failed**: fault 1 | 51 faults, 864 lost |
| cfc0ce2 | `gateways`, seed 2 | **failed**: fault 1, and an empty replica waited for an override that the audit did not yet give | 38 faults, 1,262 lost |
| cfc0ce2 | `faults`, seed 3, 180 s | passed | 67 faults, 4,435,232 saved |
| cfc0ce2 | `gaps`, seed 6, 150 s | passed | 53 faults, 12,552,705 saved |
| cfc0ce2 | `doors`, scale 0.6, seed 4, 150 s | passed | 104 faults, 95,058 saved |
| cfc0ce2 | `building-cut-off` at 0.5, and at 0.3 with the longer cut; `collector-away` at 0.1; `dead-sensors` and `relay-returns` at 0.3; `stale-partials` at 0.5 | passed | others waited 0.2 s at most |
| cfc0ce2 | `twice-the-bound`; `half-the-capacity` | passed | 102.9% and 84.7% of the bound, fairness 0.962 and 0.857, memory growth 1.178 and 1.079 |
| 988137b | `faults`, kestrel, 40 rounds/s, seed 3, 240 s | passed | 87 faults, 237,072,964 saved, recovery within 1.0 s |
| 988137b | the tests' short `gateways` and `doors` | the first **failed**: faults 1 and 2 | 958 lost |
| 988137b | `gateways`, seed 3 | **failed** and stopped, unjudged, at a load average of 132 | The audit took a `final_below` of 0 for no answer. A frozen gateway died in the second when the shell that had started the audit ended, probably of the SIGHUP for an orphaned group. Later runs had their own session, and the audit now reports a gateway's exit code. |
| dc97236 | `gateways`, scale 0.4, seed 4, 120 s | **failed**: fault 1 | 130 faults, 2,392 lost |
| dc97236 | `doors`, scale 0.6, seed 5, 240 s | passed | 163 faults, 146,343 saved |
| dc97236 | `twice-the-bound`, scale 0.3 | passed | fairness 0.946 |
| 7cc0021 | the same, beside it | **failed**: fault 4 | fairness 0.403 |
| 7cc0021 | `faults`, kestrel, 500 rounds/s, seed 5, 180 s | passed | 69 faults, 2,617,347,321 saved, recovery within 10.3 s |
| 7cc0021 | `gateways`, seed 3, 10 minutes | **failed**: faults 1 and 3, and two breaches put down to the audit, below | 242 faults, 7,312 lost, 1,264,473 counted |
| b8f4c52 | `faults`, kestrel, 40 rounds/s, seed 7, 240 s | passed | 99 faults, 235,886,811 saved, recovery within 0.4 s |
| b8f4c52 | `gaps`, seed 8, 180 s | passed | 83 faults, 14,933,802 saved |
| b8f4c52 | `building-cut-off`, and the other four as above | passed | others waited 0.1 s at most |
| b8f4c52 | `twice-the-bound` | **failed**: fault 4, and memory | 92.7%, fairness 0.379, a replica grew 1.317 times |
| b8f4c52 | `half-the-capacity` | **failed**: fault 4 | 87.6%, fairness 0.557 |
| 32e3d54 | `twice-the-bound` | **failed**: fault 4 | 114.3%, fairness 0.596, memory growth 1.123 |
| e011b60 | `gateways`, scale 0.25, 20 s | passed | 51 faults, 141,532 acknowledged and counted |
| e011b60 | `doors`, scale 0.6, seed 6, 240 s | passed | 177 faults, 145,417 saved |
| e011b60 | `half-the-capacity` | **failed**: fault 4 | 90.9%, fairness 0.429 |
| e011b60 | `gateways`, seed 3, `--seconds 570`, which made 607 s of rounds | passed | 244 faults; 122,028 204s and 109,892 PUBACKs; 1,284,887 timed readings and 5,043 without a time, all counted; 2,099 redeliveries; saved within 11 ms when calm, p99 92 ms |

Faults 3 and 4 were still open on e011b60. The last run did not happen to meet fault 3.

**The two breaches on 7cc0021.** A snapshot lacked a reading of a sensor that an edit had just removed. Such a sensor is not listed as missing, though
its gateway still delivers it, so the audit now tells by the row's count, and still checks the sums. And a relay that was dead for 78 s of the run was once measured at
27.7 MB. We infer that its process id had passed to a gateway or a command, which the sampler accepted and no longer does. That was not proven.

### `doors` is strict again

Its `grove send --rate` could not make up for a late start, so the audit used to replace it. `grove send -` now gets each round through a pipe as it
falls due. No sender is replaced, no round is dropped and a slow first commit excuses nothing. `--rate` itself is no longer audited.
`building-cut-off` became stricter too: its cut lasts over two graces, where it was three quarters of one, since nothing else tested `outage_s` on an ordinary source.

Two changes ask less, and both follow a documented change of design. A gateway's verdicts may come in any order. An empty replica
gets `grove override` when its status asks for it, since it no longer vouches for peers that restart before it has caught up.

### Changes to tests, checked

Every existing test whose expectation changed between d34dec0 and 7cc0021 was compared with its successor, by reading. Those up to e011b60 were only skimmed.

| change | finding |
| --- | --- |
| Ledger, leader and frontier tests take rounds in any order. | Bound to the old design. As strict: repeats are still refused, no round is final over a hole, and the plain model now covers leases too. |
| Mesh, relay and source tests of the destructive epoch. | Bound to the old design. Each hazard has a successor, except that data from outside a relay's tree no longer closes its sender, by design. |
| A lapsed source resumes with only final rounds to offer. | The old test asserted the lock-out that was the fault. |
| The simulator lets a minority's leap stay open, bounds a new sensor's first round, expects it only once claimed, and accepts `late` for a hole of an ended lease. | Looser, each only as far as the new rule. Its safety checks are unchanged. It checks the grace, but not `outage_s`. |
| Two planted bugs also switch the barrier off. | Justified. The simulator must also pass with only the barrier off. |
| Replica tests override an empty replica, and a move reloads its peers. | Bound to the old restart rule. The 6 s limit still includes the wait. |
| Gateway tests of twins, edits and the lateness limit. | They asserted the losses that were the fault. The new ones demand more. |
| The gateway's intake and spool tests were rewritten. | Power cuts and damage are kept. No unit test is left for the wait after a restart, or for the spool's size under a steady flow. Verdicts heard again after a crash are tested on one round, not ten. |
| Payload and CSV parsers refuse more doubtful numbers and times; unknown campus fields are refused; rows gain `complete`. | Intended, with exact expectations as before. Only the last was listed by its author. |
| The audit took no snapshot of a round with unnamed skips. | Justified, since the sums cannot be known. It now checks the count again. |
| The upgrade check no longer mixes releases. | It follows the documented steps of this release. `--old-grove` was not run. |
| The page's chart needs 1 pixel of its line, not 101. | **Weaker,** and not listed. |
| `GroveRoundsStuck` is fed an absent source, and not a `final_below` that stands still. | **Narrower:** the rule no longer fires for a stall with every source present. |

## Release 0.2.0

No run of the product found a wrong, lost or doubled reading. **One found a fault in it,** a rate under promise 4's 80%, which is fixed.
Three failed through flaws of the audit itself, and one of a trial build on a memory limit. All ran on one 32-core machine.

The manual was first compared with the audit, which gained four checks: long gaps in the rounds, windows, `/v1/latest`, and nodes of
0.1.0 beside those of 0.2.0. With a planted bug, a leader that skips a gap before the readings ahead of it are in, `gaps` reported wrong
finals within 17 faults.

### First pass

On f53be5b, side by side on 16 cores that were 33 to 77% busy. The first two ran without the new checks. Short runs of `gaps`, of mixed
releases and of `tests/e2e/test_audit.py` passed too.

| run | result | faults | saved | slowest recovery |
| --- | --- | --- | --- | --- |
| `faults`, kestrel, 40 rounds/s, seed 13 | passed | 250 | 578,130,124 | 0.7 s |
| `doors`, scale 0.6, seed 14 | passed | 390 | 358,604 | 1.9 s |
| `gaps`, kestrel, seed 17, 5 minutes | passed | 111 | 1,007,503,641 | 4.7 s |
| `gaps`, seed 15 | **failed**: the audit asked for a link of 144 bit/s | 45 | 10,786,835 | 2.5 s |
| `gaps`, mixed releases, seed 16 | **failed** likewise | 116 | 26,294,898 | 5.0 s |
| `gaps`, seed 15, with rates kept to the lab's least | passed | 231 | 50,036,262 | 3.1 s |
| `gaps`, mixed releases, seed 16, likewise, 7 minutes | passed | 153 | 35,036,854 | 6.0 s |

### The full audit, on a4e9f19

Side by side. The machine was 32 to 47% busy until the failure, and then up to 89%, with the experiments and repeats below.

| run | result | figures |
| --- | --- | --- |
| `faults`, kestrel, 40 rounds/s, seed 3 | passed | 235 faults, 578,212,157 saved, recovery within 0.8 s, relay 10.2 MB, replica 59 MB |
| `faults`, kestrel, 2,604 rounds/s, seed 5 | passed | 198 faults, 38,248,154,471 saved, recovery within 15 s, relay 11.1 MB, replica 84 MB |
| `doors`, scale 0.6, seed 4 | passed | 383 faults, 361,327 saved, recovery within 3.0 s |
| `gaps`, seed 6 | passed | 223 faults, 50,023,527 saved, recovery within 6.4 s |
| `gaps`, mixed releases, seed 7 | passed | 226 faults, 49,664,477 saved, recovery within 9.0 s |
| `building-cut-off` | passed | others waited 0.025 s at most |
| `collector-away` | passed | recovery in 2.6 and 3.0 s, nothing refused |
| `dead-sensors` | passed | final after 62.8 s |
| `stale-partials` | passed | 17,236,286 saved, 630,142 fenced |
| `relay-returns` | passed | 1,464,855 saved |
| `twice-the-bound` | passed | 104.7% of the bound, fairness 0.991, memory growth 1.236 |
| `half-the-capacity` | **failed** | 79.1% of the remaining bound, fairness 0.991, memory growth 1.076 |

**Half the capacity.** The leader planned at once when half the rate was lost. Measures err low, so halved links could pass that mark. The
other links had not yet been tried, the plan leaned on them, and it fell from 430 to 204 rounds/s. Two more changes of plan followed, each
with a survey of 2 s. To find the cause, five builds ran the scenario three times each:

| build | share of the remaining bound, % |
| --- | --- |
| 0.1.0 | 90.4, 88.5, 84.5 |
| a4e9f19 | **86.2**, **82.4**, 100.7 |
| with a trial that need fail only once | 99.0, **91.1**, **89.1** |
| without 880f11d's measure by backlog | 99.9, 94.3, 98.5 |
| planning at once only below a quarter | 96.7, 93.8, 99.0 |

Bold runs changed plan within 15 s of their start, and are the four slowest of this release. In 0fdd40c the mark is a third, which should
still catch the [slow links](slow-links.md) that it was made for, at a tenth and a quarter; that study was not repeated. This moves the
weakness and does not remove it: a campus whose links all fall below a third can still plan too early, and has not been run.

The last run of the table **failed** on memory: a replica grew 1.252 times, against 1.25, and none passed 35 MB. `twice-the-bound` is close to
that limit too. The cause was not established. A replica's 16 MiB of recent entries may still be filling in so short a run.

### After the fix, on 0fdd40c

The long runs were shortened, and `collector-away` and the mixed releases were not repeated. The machine was up to 89% busy.
3,000 simulator seeds and `tests/e2e/test_slow_link.py` passed.

| run | result | figures |
| --- | --- | --- |
| `half-the-capacity`, six times | passed | 100.5, 100.7, 99.5, 96.7, 97.0 and 99.9%, fairness 0.916 or more, memory growth 1.134 at most |
| `twice-the-bound` | passed | 104.3%, fairness 0.996, memory growth 1.233 |
| `building-cut-off`, `dead-sensors`, `stale-partials`, `relay-returns` | passed | others waited 0.2 s; final after 62.8 s; 17,459,980 and 1,469,654 saved |
| `faults`, kestrel, 40 rounds/s, seed 3, 6 minutes | passed | 133 faults, 350,293,326 saved, recovery within 0.6 s |
| `faults`, kestrel, 2,604 rounds/s, seed 5, 3 minutes and at least 50 faults | passed | 58 faults, 11,269,552,899 saved, recovery within 5.0 s |
| `gaps`, seed 6, 6 minutes | passed | 131 faults, 29,578,269 saved, recovery within 7.0 s |
| `doors`, scale 0.6, seed 4, 6 minutes | **failed** after its second storm: the backlog did not drain | 152,923 saved and exact |
| the same with the audit corrected, 2.5 minutes | passed | 104 faults, 96,740 saved, recovery within 0.9 s |

**Doors.** Only the two segments fed by `grove send --rate` were behind. Both commands had started during an outage, and then sent at exactly
the campus's rate. Two minutes later they were 4.2 and 3.7 s behind the clock, where the audit demands 3 s. `--rate` promises a pace and no
catching up, so the audit was wrong. It now replaces a command whose first verdict comes late, and its limits are unchanged.

A separate review of that change, by a model, found it too loose: it could hide a sender that answers once and hangs, and had no cap. A late
sender must now first get everything saved that was due at its first verdict, and at most three in a row are replaced. A second such review
found both faults fixed, and the test still a little looser than at first: a slow first commit counts as a late start, and each replacement
drops the rounds of its lag, as a crash does.

### On 6e00f0e, the last change to the product

A unit test showed that a leader that had stepped down passed for a slow one, which delayed the next election. After the fix the product's
author ran these again, side by side and at full length. `gaps` and the other five scenarios were not repeated.

| run | result | figures |
| --- | --- | --- |
| `faults`, kestrel, 40 rounds/s, seed 3 | passed | 239 faults, 577,728,987 saved, recovery within 1.1 s |
| `faults`, kestrel, 2,604 rounds/s, seed 5 | passed | 203 faults, 37,610,120,561 saved, recovery within 11 s |
| `doors`, scale 0.6, seed 4, as of 65f05fb | passed | 382 faults, 361,373 saved, 4 late senders replaced |
| the same, as of eedacd4 | passed | 386 faults, 362,507 saved, none replaced |
| `collector-away` | passed | recovery in 2.6 and 3.0 s |
| `half-the-capacity` | passed | 102.1% of the remaining bound, memory growth 1.081 |

## Release 0.1.0

The 32-core machine was shared with builds and other campuses: its load average was mostly 70 to 400. No run found a wrong sum in a
result, but **four failed and one was stopped**.

### Runs

| run | commit | result | figures |
| --- | --- | --- | --- |
| `faults`, kestrel, 40 rounds/s, seed 3 | 40d1420 | passed | 216 faults, 595,986,480 saved, recovery 0.4 to 6.4 s, relay 11.2 MB, replica 198 MB |
| the same | c8f8432 | passed | 229 faults, 577,979,102 saved, recovery 0.2 to 11.9 s, relay 11.0 MB, replica 183 MB |
| `faults`, kestrel, 2,604 rounds/s, seed 5 | 40d1420 | **failed** at 102 s: the backlog kept growing | load 115; 5,729,279,066 saved and exact |
| the same, with more weight for its sources | 40d1420 | stopped at 4 minutes, unjudged, for the newer commit | recovered in 34.5 and 2.4 s |
| the same, with that weight | c8f8432 | **failed** at 185 s: the backlog did not drain in 120 s | load 392; 10,400,755,951 saved and exact |
| `doors`, scale 0.6, seed 4 | 40d1420 | **failed** after 6 good recoveries: `late` | load 346; 240 faults, 277,560 saved |
| the same | c8f8432 | **failed** in its first storm: `late` | load 403; 47,687 saved |
| the same, for only 2 minutes | c8f8432 | passed, as the load fell from 130 to 27 | 87 faults, 77,437 saved |
| `building-cut-off` | 40d1420 | passed | others waited 0.05 s at most |
| `collector-away` | 40d1420 | passed | recovery in 2.7 and 5.1 s, nothing refused |
| `dead-sensors` | 40d1420 | passed | final after 61.9 s |
| `stale-partials` | 40d1420 | passed | 17,327,325 saved, 537,534 fenced |
| `relay-returns` | 40d1420 | passed | 1,467,854 saved |
| `twice-the-bound` | 40d1420 | passed | 104.7% of the bound, fairness 0.982, memory growth 1.206 |
| `half-the-capacity` | 40d1420 | passed | 98.0% of the remaining bound, fairness 0.970, memory growth 1.098 |

**Half the bound.** In the first failure each thread of the audit's sources had run for about 16 s and waited 106 s for a
core, with no core idle and no epoch for 76 s. The kernel shares time between sessions, and all 11 threads were in one. The
second ran at 970 rounds/s when it failed; its threads' waits were not measured.

**Doors.** Both line-protocol gateways went on sealing and answering, but with `late`, while the other five segments were
saved to the last round. The audit posts one round a request, so we infer that it fell more than the 5 s lateness behind. A
second look at the records also gives `no-verdict`, since the audit discards `late` for a round that it retried, and
`verdict-order`, since a gateway refuses on the spot. The guarantees now say so.

Starvation explains these four, but does not prove that nothing else is wrong. So both were made again, with the same seeds and checks, once no builds were running:

| run | commit | result | figures |
| --- | --- | --- | --- |
| `faults`, kestrel, 2,604 rounds/s, seed 5 | e67a7b2 | passed | 161 faults, 39,668,003,013 saved, recovery 2.7 to 52 s, relay 11.8 MB, replica 305 MB |
| `doors`, scale 0.6, seed 4 | e67a7b2 | passed | 392 faults, 361,567 saved |

One fix followed, in e81e07a, the last change to the code. All three long runs were repeated on it, side by side:

| run | result | figures |
| --- | --- | --- |
| `faults`, kestrel, 40 rounds/s, seed 3 | passed | 235 faults, 578,728,439 saved, recovery within 0.8 s, relay 10.8 MB, replica 141 MB |
| `faults`, kestrel, 2,604 rounds/s, seed 5 | passed | 181 faults, 38,443,708,260 saved, recovery within 30 s, relay 11.3 MB, replica 327 MB |
| `doors`, scale 0.6, seed 4 | passed | 383 faults, 362,263 saved |

### One slow link

`tests/e2e/test_slow_link.py` cuts the main link of a three-relay ring from 0.4 to 0.04 Mbit/s under load. **It failed on
40d1420:** the link passed for silent, returned at its stated rate and was planned on again, 33 times in 90 s, and was never
named as slow. In c8f8432 a link that answers late gets more patience. It was then measured in 6 s and planned around in
12 s, and the rate passed 80% of the remaining bound, and 80% of the whole bound about a minute after the link was healed.

With the fix, 3,000 simulator seeds pass. The test's first draft demanded that the first report be `slow`. It now allows `down` before that, which still happens once.

### Changes to tests, checked

| change | finding |
| --- | --- |
| The simulator's 90 s deadline moves while a tenth of the bound is saved. | Weaker than it had to be. The bound would carry seeds 69110, 71499 and 73551 in 25, 32 and 77 s; they ran at 17 to 26% of it, and the last at 62 to 72%. Each has a long gap every 40 rounds, and seems to pay a round trip for credit at each. The guarantees now name that limit. The tenth holds only for workloads with gaps, and 80% for all others. |
| The simulator waits for a queued edit (seed 17666). | Justified and as strict: the wait has its own deadline, and the demands after it are unchanged. |
| The audit has more source threads. | Justified: the rate and the checks are the same. |
| A storm ends early at a backlog of 10^9 readings. | Justified by the sources' memory. The least number of faults and every kind are still demanded, and the same commit added the demand that the backlog drains. Storms at a high rate are shorter, so fewer faults overlap. |
| The overload scenarios' buffers grew from 256 KB to 2 MB in that commit. | The scenarios failed with both until the product was fixed. 256 KB has not been run since. |

## Promises that nothing checks

- Real power loss and clocks that differ: tests tear files and kill processes instead. They were run once on many
  machines ([performance](release-figures.md#many-machines)).
- The times given for elections and for noticing a failure, and a campus at its limits of size.
- Gaps of millions of rounds, and long gaps through the gateway, `grove send` or Python, under faults.
- On real processes, a slow link on a large campus, beyond its results being right.

### The closing check

A second model that wrote none of the code made these runs, each once, with no limit changed. The first six shared the machine at a load
average of 114 to 558, and the last two at 19 to 68. 828a563 has the product of 0e8077e.

| commit | run | result | figures |
| --- | --- | --- | --- |
| e4ab2ca | `gateways`, seed 3, 240 s | passed | 108 faults; 50,666 204s and 44,520 PUBACKs; 524,161 readings acknowledged, all counted; saved within 9 ms when calm, p99 25 ms |
| e4ab2ca | `faults`, kestrel, 40 rounds/s, seed 1, 240 s | passed | 101 faults, 256,025,196 saved, recovery within 0.9 s, relay 11.2 MB, replica 67 MB |
| e4ab2ca | `doors`, scale 0.25, seed 1, 200 s | passed | 304 faults, 120,631 saved, recovery within 0.5 s |
| e4ab2ca | `building-cut-off` | passed | others waited 0.075 s at most |
| e4ab2ca | `half-the-capacity`, scale 0.3 | passed | 84.3% of the remaining bound, fairness 0.909, memory growth 1.032 |
| e4ab2ca | `twice-the-bound`, scale 0.3 | passed | 107.2% of the bound, fairness 0.836 against a limit of 0.8, memory growth 1.091 |
| 828a563 | `faults`, kestrel, 40 rounds/s, seed 12, 300 s | passed | 118 faults, 290,087,476 saved, recovery within 0.6 s, relay 10.8 MB, replica 43 MB |
| 828a563 | `gateways`, seed 11, 600 s | passed, with fault 5 below | 270 faults; 112,719 204s and 112,526 PUBACKs; 1,266,616 timed readings and 4,748 without a time, all counted; 2,911 redeliveries; saved within 9 ms when calm, p99 32 ms |

Faults 3 and 4 did not recur. In the last run 830 more readings counted with no PUBACK. They were delivered to a frozen gateway whose broker then crashed.
`gaps`, `faults` at a high rate and the other four scenarios were not repeated.

**Fault 5, open on 828a563.** A gateway that is frozen soon after a restart may not wait for backlogs on waking, though its manual says that it does. In three
of four such freezes it refused its senders' backlog as `late` from about 2 s after waking, and not 10 s. That run refused 33,068 HTTP readings as late, most of them
after these freezes. Its four other freezes cost none in the devices that were examined. Nothing acknowledged was lost. The judge excuses any refusal past the lateness, so this
was found by reading the transcript. We infer that the sealer notices a freeze only once it has run under a granted lease. That was not proven.

**Changes to tests after e011b60** were compared with their predecessors, by reading. No check of a final sum or of finality was loosened.

| change | finding |
| --- | --- |
| The simulator accepted `late` for a fenced lease's hole. `is_level` passed any series of under four samples. A test of held values lost a tie of times. | Weaker than they had to be. 0e8077e tightened all three. A run of under 4 s still reads as level. |
| The load accepts a successor's `already_reported` in any round that its predecessor submitted. | The old rule was wrong, and the new one is looser: it would pass a wrongly refused hole. The ledger's test and the simulator check that exactly. |
| Sparkplug's test of a crash sends one message at QoS 0. | Follows the new rule. Its node with no birth is now refused on the spot, so giving up on a birth is left to unit tests. |
| The audit takes no snapshot of a round with unnamed skips. | Looser: their provisional counts go unchecked. There were 18 such looks, all in overload. |
| The upgrade check was rewritten. | Mixed relays and replicas are rightly gone. Untidy load and long gaps went too. |
| The simulator's roll follows bequests and holes; new fields; the chart's line; bundles; `grove check` pairs records of other values. | As strict. The roll now mirrors the ledger's rules closely, so both could share a mistake. |

**The audit does not hold the system to these promises:**

- held values, minima and maxima, Sparkplug B and Modbus;
- that sealing waits for backlogs, since any refusal past the lateness is excused;
- clocks that differ or leap, power loss, and full disks or spools;
- `grove retire` and `undelivered.csv`, a moved or copied spool, and a handover with no standby;
- MQTT bridges, retained messages, changed filters, TLS, and brokers other than Mosquitto;
- each queue's own limit, of which it sees only memory; 80% of the bound on a large campus; and that a stale replica does not vote, of which it sees only answers.

After these runs the sealer was changed to notice a freeze before its first step. That case was not audited again.

`half-the-capacity` at scale 0.1 has little margin. It once gave just under 80% of the bound beside other work. After the wait for a
new plan was shortened again, six runs side by side gave 86 to 126%, with a fairness of 0.78 to 0.95 against the limit of 0.8.

# The promises, and a record that checks them

A model that wrote none of Grove listed the promises from the brief and the manual, and extended [the record of lost machines](lost-machines.md).
That had no retirements, bands, BACnet or tokens, and little load. Nothing showed that its checks could fail.

## The promises

| promise | how `bench/machine_loss` checks it |
| --- | --- |
| 1: an acknowledged reading is in its final round once | Each sensor has a bit of the sum. Checked for HTTP, MQTT, and the verdict `saved` of `grove send` and of Python senders, which run the C++ client. A restore excuses what a sender had saved after the backup began. |
| Twins cannot both hear `saved` | Successors offer old rounds again, and a sender runs on beside its successor. |
| Rounds wait for a binding sender | What it acknowledges from `first_open_round` on must count, through crashes, cuts and edits. |
| 2: none counts twice, and the three sums agree | Count, sum, squares and extremes must be those of the bits. |
| 3: finality is in order and for good | Final and complete rows that were read during the run equal those at the end. |
| 4: sources are slowed or refused; no queue overflows; 80% of the bound | Only that each write gets a verdict, and each backlog drains. **Not rates or memory.** |
| 5: an old or empty disk catches up first | `final_below` falls only at a restore. All replicas give the same rows. |
| A refused reading never counts | Checked where a whole message was refused and no try was in doubt, and for each verdict of a sender. |
| A timely reading with a timestamp is taken | Checked, unless its sensor moves between gateways or its gateway is being replaced. |
| An untimed retry counts once | Checked, except across a retirement, which the manual assumes away. |
| A value is held until the next, or for `hold_s` | Each round must have exactly that value. |
| A gateway goes on within 10 s of a lost machine | After the random faults, members are killed, frozen and cut off for 13 s, with no other fault. No gap between acknowledgments may exceed 10 s. Among other faults, a gateway must only be whole within 120 s. |
| A stream gives each row once, in order, through any outage | One `grove results --follow` of final rows and one of complete rows last for the whole run, and must equal the final rows. |
| Rankings are exact | Means and variances are ranked again as fractions, after the faults. **Not** the order of ties. |
| Edits and restores lose nothing that a journal has | Neither is an excuse. **Not** in which group a reading counts near an edit. |
| A retirement gives up only what was not delivered | Only site c is retired. Its readings of open rounds are excused, but a plain one that a reader has seen must stay. If a restore undoes the retirement, the excuse reaches back to the backup. |
| Windows and bands are exact | Each row's and window's bands are counted again from its values. Some edges equal values. Calm rounds have the last edit's edges. |
| A BACnet value is dated by its request, and counts only in service | The object must have had that value then, or within the hold. Polls must resume. **Not** that a hold ends at the first poll that an outage misses. |
| A limited token reads its own series only | Its pages and totals equal its part of the final rows, through regroupings. Ten other questions never name a device that was never its own. |
| Adding and revoking hold at once, and a restore suspends tokens | Each replica is asked after each command. **Not** open streams. |

Not checked at all: Modbus, Sparkplug, wills, units, hours, remote read, retention, overrides, upgrades, key rotation,
wrong clocks, full disks, lost brokers, and power loss that drops unsynced writes.

## Choices

- Values had their stamp in the top bits, so a row would have lain in one band. A level above the stamp now spreads each row over the range.
- The load is six devices with 40 copies of each sensor. That makes 6,954 sensors at 10 rounds a second. Among copies, a loss and a double count could cancel.
- A poll has no acknowledgment. So the reader notes provisional rows, and what it has seen must not vanish.

## Runs

All had a lateness of 10 s. Seeds 103 and 104 had no fault of the replicas but restores after a retirement.

| commit | seed | seconds of drawing faults | acknowledged, millions | of those, excused | restores | retirements | undone by a restore | breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5091236a | 101, the earlier record | 200 | 1.4 | 0 | 3 | 0 | 0 | 0 |
| 5091236a | 103 | 30 | 5.9 | 0.6 | 2 | 2 | 2 | 0 |
| 5091236a | 104 | 30 | 4.3 | 0.4 | 1 | 2 | 2 | 0 |
| 5091236a | 105 | 150 | 12.1 | 0 | 0 | 0 | 0 | 0 |
| 5091236a | 106 | 150 | 12.3 | 1.5 | 2 | 2 | 1 | 0 |
| 5091236a | 107 | 150 | 13.4 | 2.3 | 4 | 3 | 1 | 0 |
| 45988d7c | 108 | 150 | 14.2 | 1.1 | 3 | 2 | 2 | 0 |
| 45988d7c | 109 | 150 | 13.8 | 3.0 | 3 | 2 | 2 | 0 |

Three times, in seeds 106 and 109, a gateway with a fault near a restore waited for `grove retire` to keep its remaining copy. The record allows that. Two are the known issue of a disk lost around a restore.
In the third both members had restarted with their disks, and waited for 45 s with all three hosts up. That is traced [below](#findings).
These are few runs. They say nothing about failures that the simulator meets once in thousands of seeds, and they do not close the known issue of a retired gateway after a restore.

### With senders, streams and lone faults

All are of 120eeae5, on 32 cores that other work kept busy. Seed 205 left out retirements of a whole gateway, and 207 restores too.

| seed | seconds of drawing faults | lateness, s | acknowledged, millions | excused | `saved`, thousands | excused | restores | retirements | breach |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 202 | 60 | 10 | 11.1 | 0.7 | 134 | 29 | 1 | 2 | |
| 203 | 200 | 3 | 21.1 | 1.7 | 229 | 8 | 1 | 2 | |
| 204 | 240 | 5 | 24.0 | 3.6 | 261 | 60 | 5 | 4 | The stream of complete rows ended. |
| 205 | 240 | 10 | 24.9 | 0 | 263 | 31 | 3 | 0 | |
| 206 | 240 | 5 | 22.7 | 1.8 | 247 | 54 | 3 | 2 | An untimed write counted twice. |
| 207 | 240 | 3 | 23.1 | 0 | 249 | 0 | 0 | 0 | |
| 208 | 200 | 5 | 21.2 | 2.8 | 244 | 70 | 4 | 5 | The stream of complete rows lacked one. |

In seeds 203, 205 and 206, one gateway each needed `grove retire` to keep its copy after a restore.

| lost alone | longest gap between acknowledgments, s | cases |
| --- | --- | --- |
| A gateway's member, killed | 2.1 to 2.9 | 21 |
| A member, frozen or cut off | 5.0 to 5.7 | 42 |
| The collector's leader | 0.3 to 1.9, and for `saved` 0.1 to 2.0 | 7 |
| A segment's home relay | 0.3 to 1.0, and for `saved` 0.2 to 0.8 | 7 |

These include the device's 0.25 s between writes, and any pause of the recorder.

Seeds 209 at 42925928 and 210 at d1a94769 drew faults for 200 s each, had 22.8 and 22.1 million acknowledged readings, and no breach.
Seed 210 ran at a load average of over 100. Its longest gaps were 8.4 s for a member and 6.8 s for the leader.

## Findings

This is how 120eeae5 behaved. The [known issues](../docs/known-issues.md) say what is still open.

| finding | evidence | cause |
| --- | --- | --- |
| The wait of 45 s has no end. | A spare's spool is emptied, and both members then restart across a restore. That gateway still waited after 165 s. One with no emptied spool, and one whose spool was emptied 75 s earlier, served within 15 s. | An emptied spool draws a new name. The members await the old name before they trust their roster, and the restored keeper awaits them. Only a current member strikes a name off, after 60 s. |
| `grove retire` gave up a copy that its dry run had offered to keep. | The survivor was in reach for the command's first 6 s, and then cut off for 5 s. All 240 acknowledged readings went to `undelivered.csv`. Without the cut all counted. | The command listens for 10 s, but a waiting member is remembered for 3 s. |
| A stream of complete rows ends at a restore. | Seed 204. | Its id has a series that the restore undid, and the answer is a 400. |
| Such a stream misses rows of a series that is added just after a restore. | Seed 208. | By reading the code: a new series takes the position of the last one, since no edit starts before a complete round. After a restore, one can. |
| An untimed write counts twice if its writer times out, and closes within 0.25 s after the answer came. | Seed 206, where the recorder stood still for 0.5 s. Closing unread after 0.05 or 0.2 s repeats it, and after 0.5 s does not. | Such a reset passes for a read answer. The manual assumes that, but the check stays strict. |

The second was found through a dry run in seed 203, which offered to give up a gateway whose survivor was running. It had asked a leader that was just elected.
The double count was first put down to a 503 that passed for an answer. The record then showed that no thread of the recorder had run at that time.

## Can the checks fail?

`bench/machine_loss/doctor.py` falsifies a clean record in 34 ways. On seed 104 the checker found 33: it judged holds only up to a device's last value.
With that mended it finds all 34, and the records of seeds 103 to 109 are still clean. With those for senders, streams, rankings and pauses there are 60, and it finds all in seed 202.

One alarm was the checker's own. Seed 102 had 450 rows that were read and then seemed lost. Polls had gone on past the last round that the final reading covered.
Four more were the checker's, and each led to a narrow excuse:

| seed | alarm | why it is allowed |
| --- | --- | --- |
| 201 | Two rows had 128 of a message's 960 readings. | A retirement gave up the rest. Their sums were those of 128 neighbours. The checker now judges only the extremes of such a part. |
| 203 | 17 messages that a broker had taken did not count. | The recorder had published them after the lateness. |
| 203 | Four rows were missing from the stream of complete rows. | A restore undid a sender's skips, and its successor filled those rounds. |
| 205 | A row had edges that no edit gave. | Its sensors were in two segments, which followed an edit a round apart. It had the edges that both share. |

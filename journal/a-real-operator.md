# Making the simulator's operator real, and retiring by journal

**Problem.** The simulated operator proposed expiries straight to the ledger, for sensor ids that no command can name. It could not keep a copy, so every case
that needs a person was left out of the workload. The steps that the manual prescribes after a lost machine had never been simulated.

**Change.** The API's decisions moved to `protocol/collector/retirement`, which the simulator calls. Simulated gateways send signs of life, and an edit that is applied
again goes past the directory's version, as `grove apply` does. Members may now restart, and the collector be restored, while a machine is lost.

**What it found.** Each of those two widenings alone lost readings or repeats, in 3 and in 2 of 1,000 seeds, and always through `grove retire --segment`.
Some of the five were the simulator's, which sent no signs of life at first. The command decided by lease and sensor, whereas a retirement hits a whole journal:

| case | before | now |
| --- | --- | --- |
| A running journal has only an offer, or a lease that waits. | It has no sign of life, and is retired. | Its reports count as signs. |
| A survivor has an offer beside its lease. | Its copy is kept, and it is retired through the offer's sensors. | One decision for each journal. |
| Two members wait for a third host. | There is no sole survivor, so both are retired. | All that wait are kept. |
| A survivor shares a segment with a gateway that serves. | Refused for ever. | The copy is kept, and the other is left alone. |
| A restored roster names a host that has since emptied its copy. | The empty copy is kept, and stops with "this spool is older". | It does not count as a member. |

| option for two members that wait | result |
| --- | --- |
| Keep the one that is further. | Not built. The collector knows only committed positions, which lag. |
| A new command that strikes silent hosts off. | Not built. It does not cover a roster of three. |
| `KeepCopy` names a set. | Chosen. The members then compare their copies as at any start. |

## Other seeds

| cause | kind |
| --- | --- |
| After `hold_s` was taken away, a late reading filled a round whose repeat the collector had yet to be told. | double count |
| A seat that ended took away the stand-in of an earlier seat's early reading, after the sensor's removal. | a reading in a round that does not expect it |
| A death was dated by a gateway's clock that was an hour behind, and took back the repeats of all open rounds. | missing repeats |
| Two untimed readings drew the same random value (2707). It had been listed as a double count. | simulator |
| A process cut its campus by the operator's newest options (14678), and measured its absence by the steady clock (14859). | simulator |
| The contract demanded a hold across a change of gateway, for a value that was sent early (14628). | simulator |

Dating every death by the collector's clock was weighed. It would hold a value that the wrong clock has dated for an hour too long, so only a death that precedes the sensor's newest value is moved.

## What had been weakened

| weakening | judgement |
| --- | --- |
| With journals that keep nothing, no reading from before 9 s after a restore was owed (seed 462). | Too wide. A retry's success only repeats the first, which the restore gave up. Now only what was sent before the restore is given up. |
| An early reading may count in its sensor's former series. | Right. It was acknowledged there before the edit. |
| Holds are in doubt around a change of gateway. | Right, but all sensors are doubted at a merge or a retirement, and not only those that move. |
| `seal_passes_late_reading` was dropped, since it trips an assertion. | Planted again. ctest reads an assertion's output through `cmake -E env`. |
| `binding_lease_lapses` was dropped. | Right, by reading: the ledger ignores a lapse of a bound sensor, so that line alone breaks nothing. |
| Neither the simulator nor the seat model restores a backup of a history that was cut off. | A real loss, which the README lists. It needs `grove restore` to refuse such a backup. |

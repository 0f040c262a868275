# Totals, peaks and increases

## The problem

Issue 70: a building that drew 246 kW showed a mean of 61.5, and a counter gave no energy. The figures must be exact by any window and grouping, outlast retention,
and take under a second for a year of 5,000 meters. The design said that totals and peaks are "queries over sums that are stored already". That holds only while single rounds are kept, and is too slow:

- A peak needs each round's sum, and a total the number of rounds with a reading. Minutes and hours have neither.
- A rise depends on the order of all earlier readings, and cells add up in any order.
- A year of 5,000 meters in rounds of 15 minutes is 175 million cells. Reading them took 1.4 to 1.9 s on one thread, and rounds of a minute would be 15 times that.

## Where to work them out

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| At query time from rounds | Gone after retention, and a counter needs its whole past. |
| From each slot's minimum and maximum | Exact while a meter only rises. One glitch or restart in a dropped minute is then unknowable, and those are the cases that the rules exist for. |
| On the event loop, as rounds become final | It would read blocks on the loop when a backlog becomes final. |
| In a second, local store | A replica with an empty disk, or a backup, would have minutes and no summaries. |
| The leader proposes them as log entries | It touches the log's format and the ledger, and doubles the log of meters. |
| **In the flush, into the same blocks** | Copying, merging, backup and retention then need no new code. The counters' state goes into the manifest, so it changes in the same step. |

The flush gets its summarizer from the tail's last entry, and not from the newest view. The newest would summarize more, but a backup could then hold summaries of rounds that its log lacks.

## One check instead of many cases

My first plan matched each query to stored groupings by its filter, tenant, hours and edits. The check that replaced it is that a summary counts its readings. If a stored set of series contains the group and has as many readings, they are the same readings.
A summary that is missing, late or doubled then costs time or a refusal, and never gives a wrong figure.

A guess that was wrong: that check alone does not make it safe to read part of a slot. With office hours from 08:30 to 17:30, the hourly cells of 09:00 to 18:00 have as many readings as the true ones. So only whole slots are read.

## What each part gains

`bench/store/meters.py`: 5,000 meters, a leap year of 15-minute rounds sent through a relay, monthly rows over HTTP with no caches. The machine's load was 100 to 160 on 32 cores, so these are upper bounds.

| change | query | before | after |
| --- | --- | --- | --- |
| Summaries of circuits | peaks of 100 sites | about 1,400 ms, as for a grouping without one | 12 ms |
| The same | peaks of each meter, 60,000 rows | not measured | 199 ms, of which 66 are the plain rows |
| Stored rises | increases of each meter | not built | 158 ms; 42 to 54 ms by site, by another tag, or for all |
| Tables of 16,384 cells in place of 131,072, and no use of the cache of sums | peaks by a tag outside `group_by`, one thread | 1,840 ms of processor | 1,370 to 1,610 ms |
| Those tables are small enough for idle processors to share | the same | 1,580 ms | 483 ms |
| Counts give the rounds of one sensor or of full intervals, so a demand reads intervals and not rounds; with the smaller tables | the top 5 meters by hourly demand | 10.3 s | 2.9 to 3.3 s |

Right after the year was sent, its last tail had no summaries yet. Each meter's peaks then took 559 ms and its increases 200 ms.

Still slow: a demand that is longer than a round reads every interval of every series. A day whose peak is below the best demand so far could be passed over. That gains nothing on this benchmark's noise, and I had no real loads to try it on.

## Other choices

- **A counter without `per_sensor` has hidden series with equal groups.** With `sensor` in their groups, every reader would have had to drop that tag. Equal groups already occur after a metric is redefined.
- **Retention waits for final rounds** in a campus with meters. Otherwise a site's backlog would arrive for dropped rounds, and no rise could be known. The price is disk while a gateway is away, and queries that replay from the first open round.
  A frontier for each series would spare the queries, but completeness is refreshed by the clock, so replicas would write different files.
- **A refusal has a way out.** Rows of several metrics share a query, so one unknowable peak would hide the temperatures too. `meters=false` leaves the figures out, and the page falls back on it.
- **Held counters.** A repeat is a reading, so a held spike would have confirmed itself and added 64,535 kWh. Equal values in a row of a held series now count as one, and the import holds no counter.
- **A column `kind`** was a tag in 0.9.0. It stays one if no cell is near "additive" or "counter", or if `--group-by` names it.
- **Without a link list, an import keeps the file's links.** Otherwise leaving the list out once would have replaced a real network with a star.

## Checks

`tests/results/meters_test.cpp` ran 400 seeds of both random tests before the first landing, and 250 after the speed-ups, with no failure. They move meters, change tenants and resolutions, restart, and drop rounds or minutes.
Its first tenants were by chance the same sets as its floors, so a peak that should have been refused was answered, and rightly. The tenants now cut across the floors.

## Three wrong increases that a second reader found

All came from reading the code for state that an edit changes in place, and all showed on real processes. Random queries with time zones, tenants, a restore and retention found nothing.

- **A counter that came back.** A counter was a sensor within one metric's name and unit. After kWh, MWh and kWh again, it went on from its old highest, and counted the time in MWh once more: 60 in place of 27.
  A move to another metric and back did the same. A counter is now the sensor in all of its metrics, and starts anew at each change. Converting the highest would save one rise, but fails for units that do not convert.
- **An edit of `hold_s` changed final rows,** from 147 to 0, as long as their rises were not stored yet. Whether a series was held came from the newest campus.
  Treating every counter as held would break the rule that a second high reading confirms a spike, and keeping former holds would change the stored campus. So a counter's sensor now gets another series when it gains or loses its hold.
- **A new meter with a former spelling.** After `a` became `A`, a new meter `a` got the old series of `a`, and so its highest reading: 4,050 in place of 39. Series went by the name, and counters by the lasting name. Both now go by the lasting name.

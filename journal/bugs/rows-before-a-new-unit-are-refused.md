# A sender's rows from before a new unit are refused

**Found by** a model that tested edits. `grove apply` now stops before such an edit, unless it is forced. Nothing is acknowledged or counted wrongly.

**How it shows.** An edit changes a metric's unit or name. A logger's rows from before it are `refused:already_reported`, though no source has reported those rounds.

**Cause.** A sender turns values into steps of the newest metric, and cannot lease a retired id. So the new id starts at the edit, and a source calls each round before its start reported.

**Options.** These were weighed by reading, and none was built.

| way | why not |
| --- | --- |
| Let the new id take those rounds, as after a change of range. | A number in the former unit would count in the new one. |
| Lease the retired id. | The sender would need the round of each edit, and a lease for each id. Neither the grant nor its campus has that round. |
| Say `retired` for every round before the start. | An export that is sent again would hear it for rows that have counted. |
| Say it only for the rounds that no id has passed. | That takes a round for each sensor in the grant, and so a new version of the sources' protocol. |

The meaning of the verdict in the guarantees now includes these rounds, which is no fix.

**Test.** `test_a_new_unit_waits_for_the_rows_from_before_it`

# A new lease took back the completeness of rows

- **Found by** a model that tested the core, after an edit and a retirement. A new check in the simulators' auditor found the other cases.
- **Showed as** rows that had been `complete` and were so no longer.

| cause | fix |
| --- | --- |
| A lease has one seal, that of the sensor furthest behind. It was taken to reopen the rounds of all its sensors and their former ids. `grove send` and then a gateway were enough. | When a lease binds, the ledger notes how far each of those ids was closed already. |
| A binding lease whose seal did not trail yet counted as closed up to each sensor's own start. It can begin to trail from where the lease stands, and fill a moved sensor's rounds from there. | Its sensors are open from there. |
| A repeat from before an edit, logged under the new id, left its row complete before it was in `min` and `max`. | It keeps the former id's row incomplete. |

- **Cost.** A checkpoint holds one round for each such id, until that round is final.
- **Not covered.** After a restore a gateway may fill rounds that the log took for closed, so a lease that begins then notes nothing.
- **Tests.** `test_rows_stay_complete_when_a_retired_gateways_successor_comes`, which failed before, and `CompletenessTest`. The auditor now demands that no
  complete row changes or becomes incomplete. With only the first fix, seeds 432, 450, 484, 594 and 2190 of `grove-sim-gateway` failed that.

# An edit of a unit broke remote read

**Found by** a model that tested the store and its queries.

**How it showed.** Prometheus said "vector cannot contain metrics with the same labelset".

**Cause.** The series of both units had the same labels, and `grove_metric_info` gave all times the present unit.

**Fix.** Earlier units get the label `former_unit`, and the info goes by each step's time. One line for both would join values in two units. **Cost:** none.

**Test.** `test_prometheus_reads_across_an_edit_of_the_unit`

# Rounds did not wait for a forgotten relay behind another relay

**Found by** a model that tested the [first fix](restore-forgets-new-relay.md).

**How it showed.** `grove apply` came 45 s after a restore, and 50 of 102 readings that got 204 were in no final result.

**Cause.** The leader goes by the campus in its bundle, and that bundle was due only if the new relay was the collector's neighbour.

**Fix.** Every new relay or link makes the replicas' bundles due.

**Cost.** Such an edit has the replicas' machines installed too.

**Test.** `test_a_relay_far_from_the_collector_makes_the_replicas_bundles_due`

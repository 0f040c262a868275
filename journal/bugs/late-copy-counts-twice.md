# A copy far behind its twin counted twice

**Found by** a model that read the fix of `broker-restart-loses-overlapped`.

**How it showed.** With overlapping filters, a scripted broker sent one filter's copy 300 messages after the other's. The untimed reading counted in two rounds. No real broker is known to do this.

**Cause.** Only 256 copies are awaited, and one that made room left no trace.

**Fix.** It leaves its two filters and the next subscription id of its time. A message for the lagging filter, on a topic of both and under a lower id, is then a possible copy.
The first such doubt renews the ids, so it does not last where the copies were never queued, as after a restart of Mosquitto.

**Not chosen.** A longer list only moves the limit. A count of missing copies for each topic never returns to zero after such a restart.

**Cost.** A broker that has left out over 256 copies, and then sends that filter's first, gets 0x83 for those for about a second, and their twins count. Mosquitto does not. The session's note has a new last field.

**Test.** `test_a_copy_for_another_filter_counts_once_far_behind_its_twin`, `Subscriber.ACopyFarBehindItsTwinIsDoubted`. For the cost: `test_a_long_backlog_without_its_copies_casts_no_doubt`,
`Subscriber.CopiesThatNeverCameCostNoMessageAndNoLastingDoubt`

# A standby with another client id made readings count twice

**Found by** a model that tested the inputs.

**How it showed.** With the segments in another order, or a client id of its own, a handover and a handback counted untimed readings twice. A replacement also left the queue unread.

**Cause.** The default id names the segments as they were typed. The receipts were passed on without the id that they belong to, so a session that had queued copies all along passed for a known one.

**Fix.** Receipts travel with their id. A successor with the default id and all of the predecessor's segments, however spelt, connects with it. Any other drops the receipts, reports the queue that it cannot read, and takes all that waits in its own session for possible copies.

**Tried.** Sorting the segments in the default id was rejected: it would change the id of gateways that have no note of their former one.

**Left.** A retirement passes nothing on. If the successor spells its segments differently it reads another queue, and a later return to the first id finds copies that it may not know for such. `test_a_retired_gateways_queue_is_read_under_another_spelling` is expected to fail.
The same goes for a standby that is spelt alike, if the retired gateway had kept its id from before a change of its segments. These ways were worked out and not built:

| way | why not |
| --- | --- |
| Sort the segments for new spools only. | A standby's spool is always new, so it would miss the queue of every existing gateway with another order, which it reads today. |
| Try other spellings until the broker has a session. | It cannot tell the retired gateway's session from one that was abandoned months ago, as after a merger, and would count that one's untimed values now. |
| Have the collector keep each lease's client id, and pass it on with a grant. | This would fix it. It changes the claim, the log and the checkpoint, which was too much for the time that was left. |

**Test.** `test_a_handback_from_another_client_id_counts_nothing_twice`, `test_the_queue_is_read_under_another_spelling_of_the_segments`

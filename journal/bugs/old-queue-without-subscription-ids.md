# A new gateway counted the old queue of a broker without subscription identifiers

**Found by** a model that read the fix of `new-gateway-counts-old-queue`.

**How it showed.** Such a broker loaded an old state, the gateway was replaced, and an untimed reading counted twice.

**Cause.** Another client's backlog was doubted only where a subscription id shows its end. The other sign, a ping that finds the queue empty, never comes under load.

**Fix.** It is doubted at every broker. Without ids it ends at the answer to a ping that comes with fewer messages in flight than an earlier one did, or with none: a broker with a backlog uses all its room.

**Cost.** At such a broker a gateway without the session's receipts refuses the untimed backlog, and under load the untimed readings of a few more round trips.

**Left.** A broker that answers a ping ahead of its queue. An old message then has the bytes and the place of a new one, and the gateway has no right to publish a mark of its own.
`test_an_old_queue_behind_the_answer_to_a_ping_counts_once` is expected to fail.

**Test.** `test_a_new_gateway_counts_no_old_queue_of_a_broker_without_subscription_ids`, `Subscriber.WithoutSubscriptionIdsAnotherClientsBacklogIsDoubtedToItsEnd`

# A new gateway counted a broker's old queue again

**Found by** a model that read the recorded faults (K11).

**How it showed.** A broker crashed back to an old queue, the gateway was replaced, and an untimed reading counted twice.

**Cause.** With no receipts, only DUP raised a doubt, and a queue that was never sent before it was saved has none.

**Fix.** In another client's session the gateway first looks through all that the broker sends at once. What precedes the mark of a start is a possible copy. So is the whole backlog, over any number of connections, unless the answer to a probe shows that its end is in sight and that the broker marks its starts.

**Cost.** Such a gateway refuses untimed readings from before a clean restart of the broker too, and those of a backlog of over 4,095 messages or 1 MiB. At a broker that marks no start it refuses those of any backlog.

For a broker without subscription identifiers, see `old-queue-without-subscription-ids.md`.

**Test.** `test_a_new_gateway_counts_no_old_queue_again`, `Subscriber.AnotherClientsBacklogIsDoubtedUpToABrokersStart`, `Subscriber.AnotherClientsBacklogIsDoubtedIfNoStartCanBeRuledOut`

# A new gateway counted a broker's old queue again

**Found by** a model that read the recorded faults (K11).

**How it showed.** A broker crashed back to an old queue, the gateway was replaced, and an untimed reading counted twice.

**Cause.** With no receipts, only DUP raised a doubt, and a queue that was never sent before it was saved has none.

**Fix.** In another client's session the gateway first looks through all that the broker sends at once. What precedes the mark of a start is a possible copy. So is a backlog whose end is out of sight.

**Cost.** Such a gateway refuses untimed readings from before a clean restart of the broker too, and those of a backlog of over 4,095 messages or 1 MiB.

**Left.** A broker that does not mark its starts, or that sends fewer messages at once than the gateway allows.

**Test.** `test_a_new_gateway_counts_no_old_queue_again`, `Subscriber.AnotherClientsBacklogIsDoubtedUpToABrokersStart`

# A move between running gateways counted untimed readings twice

**Found by** a model that tested the fix of `moved-sensor-counts-from-other-queue`.

**How it showed.** Two gateways had one filter. Over six moves, with no fault, 11 to 16 of about 1,070 readings were in two final rounds, and 52 to 60 in none.

**Cause.** Each gateway judges a message by the campus that it has when it reads it. The receiver parked or took what the giver had counted.

**Fix.** The giver takes nothing once it has let go, and the receiver's lease comes after that. The receiver then marks the end of its
queue at the broker, and until the mark the sensor's untimed values are possible copies. The sensors that wait for a mark are in the session's notes.

**Cost.** Those values are refused, and end their holds. In the same run none counts twice, and 95 of 1,040 count nowhere, each with a refusal from both gateways.
The receiver gets the same bytes whether the giver has counted a value or has read the edit first, and the two sessions share no
position in the stream. Counting all would need a mark in both queues, and so the right to publish at the broker. Timed values count as before.

**Test.** `test_what_the_old_gateway_has_counted_does_not_count_at_a_new_one_that_lags`, `Subscriber.AMarkIsPassedBehindAllThatWasQueuedBeforeItAtRestAndUnderLoad`

**A race in its tests.** One published an untimed value within milliseconds of the new lease, and failed once in a whole run, since the gateway took it for backlog. A checker traced that to the log's "subscribed", which can come while a probe is still ahead of the subscription.
`count_arrived` publishes again after exactly that refusal.

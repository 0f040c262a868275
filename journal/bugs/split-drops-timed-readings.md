# A split dropped a broker's timestamped readings

**Found by** a model that tested gateways' hosts.

**How it showed.** A gateway of two segments was restarted with one, while the other's new gateway stood by. All that the moved sensors published from the stop on
was in no result: 3 readings with an immediate restart, 12 after 2 s, and 64 after 15 s.

**Cause.** A gateway with no seat has no session, so only the old one's queue had those messages. It ended the seats at once, and refused them as `unknown_sensor`.

**Fix.** A new primary goes on serving the sensors that its options have dropped until its brokers' queues are read, or a broker has been away for 10 s.
The three cases now lose 3, 3 and 4 readings.

**Cost.** The next gateway gets those sensors that much later.

**Left.** What is published between the old gateway's new subscription and the new one's first, about a second, is in no queue. Sensors with a hold are given up at once,
since the poller or the will that would end their values may be gone with the options. These ways were worked out and not built:

| way | why not |
| --- | --- |
| The new gateway subscribes while it stands by. | Its default client id may be one that the old gateway has kept, whose session it would take. Unread, its queue grows without bound, and read, it is refused as `held`. The collector would have to tell it the holder's id and whether that runs. |
| The old one keeps its former filters, and ends the seats a few seconds ahead. | Overlapping filters and the seats' boundary could each count an untimed reading twice. A writer that retries at the new gateway would be refused as late. |

**Test.** `test_a_split_counts_what_was_published_while_the_old_gateway_was_down`. `test_a_split_counts_a_timed_reading_from_between_the_two_subscriptions` is expected to fail.

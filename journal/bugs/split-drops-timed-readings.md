# A split drops a broker's timestamped readings

**Found by** a model that tested gateways' hosts.

**How it showed.** A gateway of two segments was restarted with one, while the other's new gateway stood by. All that the moved sensors published from the stop on
was in no result: 3 readings with an immediate restart, 12 after 2 s, and 64 after 15 s.

**Cause.** A gateway with no seat has no session, so only the old one's queue has those messages. It ends the seats at once, and refuses them as `unknown_sensor`.

**Open.** One fix was built and undone. The old gateway kept the dropped sensors until its brokers' queues were read, or a broker had been away for 10 s.
The three cases then lost 3, 3 and 4 readings. But it had already dropped their filters, so nobody was subscribed while it waited.
With an immediate restart, a second broker that was down raised the loss from 1 s of readings to 10.75 s. A full spool raised it from 4.75 s to 14.5 s, and that wait had no bound.
Those readings got no verdict. The first bug is the lesser: an operator can keep the restart short, and the queued readings get a refusal.

These ways were worked out and not built:

| way | why not |
| --- | --- |
| The new gateway subscribes while it stands by. | Its default client id may be one that the old gateway has kept, whose session it would take. Unread, its queue grows without bound, and read, it is refused as `held`. The collector would have to tell it the holder's id and whether that runs. |
| The old one keeps its former filters, and ends the seats a few seconds ahead. | Overlapping filters and the seats' boundary could each count an untimed reading twice. A writer that retries at the new gateway would be refused as late. |

**Test.** `test_a_split_gateway_gives_up_its_sensors_before_it_reads_its_queue` guards against the wait.
`test_a_split_counts_what_was_published_while_the_old_gateway_was_down` and `test_a_split_counts_a_timed_reading_from_between_the_two_subscriptions` are expected to fail.

# A merger left readings in the other gateway's queue

**Found by** a model that tested the connectors.

**How it showed.** A gateway added another's segment to its own. 5 of 60 timestamped readings, published during that handover, never counted.

**Cause.** A gateway has one session at a broker, and its own did not yet have that segment's topics.

**Fix.** Once its own session has subscribed, the gateway connects once with the other's client id, and reads that queue to its end. It changes no subscription there. Sealing waits meanwhile.

A model that tested this found two faults in it. With a kept id, the gateway emptied a queue that also had the readings of a segment that went elsewhere: it now demands
all the segments that the other served. And of several gateways' ids only one was noted, since only the newest estate was opened.

**Cost.** A second connection for a moment. Where both sessions had a message, its copy gets a verdict too. After three failed tries the queue stays unread, and the log says so.

**Left.**

- The two sessions share no place in the stream. An untimed reading may be in both, and a held value's will may have been read already. Those are refused with verdicts, as are Sparkplug's, whose births belong to one session.
  `test_a_merger_counts_an_untimed_reading_in_the_other_queue` is expected to fail.
- An id that was set by hand, or that names a segment which went elsewhere, may be another gateway's by now. To read there would take its messages away.

**Test.** `tests/e2e/test_mqtt_merger.py`

**Later.** A new spool took on its predecessor's default client id only with the very same sensors. It now does so whenever its own id names all of those, since no third gateway can then come for the queue
(`test_a_new_spool_with_more_sensors_reads_its_predecessors_queue`). Of several predecessors' queues it still reads one.

**A regression,** which `test_a_successor_of_a_part_of_a_pattern_leaves_its_session` caught. In a slice of the campus `s*` matched only the successor's own segment,
so two successors took one client id. An id with a pattern, or with a name that the successor lacks, now passes only to the same sensors.

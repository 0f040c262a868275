# Mosquitto held back part of a long backlog

**Found by** a model that tested the connectors, as a lead.

**How it showed.** With `queue_qos0_messages true`, 300 of 5,000 queued messages at QoS 1 never came. After 4,200 at QoS 0, none at QoS 1 came at all, old or new, and nothing was reported.

**Cause.** It happens once a backlog with messages at QoS 0 is as long as the client's Receive Maximum. Mosquitto 2.0.11 seems to charge them to that limit, and no acknowledgment gives it back. It sends the rest in the next connection.

**Fix.** After such a backlog the gateway leaves cleanly and connects again, at most once a minute.

**Tried.** Connecting again only after skipped packet ids. A broker that sends nothing more at QoS 1 shows none.

**Then.** The late messages come out of order, and a model that tested the fix saw the status report a loss and an old state that there were not. Ids that are skipped in such a backlog are now remembered, and count as dropped only if the next connection does not bring them.

**Cost.** Sparkplug data among the late messages is refused. The skipped ids are only in memory, so a restart between the two connections still gives the false report.

**Test.** `test_a_long_backlog_of_both_kinds_is_read_whole`, `test_a_long_backlog_that_is_read_whole_is_no_loss`

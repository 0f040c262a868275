# Changing the list of brokers refuses a backlog, or ends another broker's hold

**Found by** a model that tested the fix of `other-session-leaves-stale-notes`.

**How it showed.** A gateway read the brokers A and B. After a run without B, B's untimed backlog was refused as a possible copy. When C replaced B, a hold ended though its last value had come from A.

**Cause.** Any session that is left out may have the messages of one that stays. A sensor's source is noted for each session, with no order between them, and a later value over HTTP does not clear it.

**Open.** Undoing that fix would bring back double counts and stale values in final rounds, which is worse. Two small changes were considered and not built:

- To trust brokers that were read side by side would count twice when they are bridged.
- To spare a sensor that a remaining broker has heard would keep a stale value when the last one came from B.

**Test.** `test_the_backlog_of_a_broker_that_was_left_out_counts` and `test_a_replaced_broker_ends_no_hold_that_came_from_another` are expected to fail.

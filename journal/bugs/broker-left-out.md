# A run without one broker cost its whole untimed backlog

**Found by** a model that tested the fix of `other-session-leaves-stale-notes`.

**How it showed.** A gateway read the brokers A and B. After a run without B, B's untimed backlog was refused as a possible copy, though no gateway had seen it.

**Cause.** A session that is left out may have the messages of one that stays, so it lost its receipts with the first reading.

**Fix.** One that was read beside all present ones keeps its receipts, and the spool notes which sensors have readings meanwhile. Only theirs are possible copies in its backlog.

**Not chosen.** To trust brokers that were read side by side would count twice when they are bridged.

**Left.** A sensor that was heard meanwhile. Its backlog has the same bytes whether a bridge copied them or the device published to B, and the gateway keeps no record of each message.
After a Sparkplug reading the receipts go as before, since a bridged copy of a birth would bring back an old state.
`test_a_left_out_brokers_backlog_counts_for_a_sensor_that_was_heard_meanwhile` is expected to fail.

**Test.** `test_the_backlog_of_a_broker_that_was_left_out_counts_unless_it_may_be_a_copy`

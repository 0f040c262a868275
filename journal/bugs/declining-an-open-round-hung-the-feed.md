# Declining an open round hung the feed

**Found by** a model, as a tester.

**How it showed.** After `add()` and `decline()` of one round, 0 of 21 readings got a verdict.

**Cause.** The round was judged open before its row was flushed, so it was both sent and declined.

**Fix.** The row is flushed first.

**Cost.** None.

**Test.** `test_restarted_sender_verdicts.py`: `test_a_round_that_is_declined_while_open_keeps_its_readings`

# A restart between the copies under two topics let a move end the hold

**Found by** a model that read the fix of `copy-under-new-topic-ends-hold`.

**How it showed.** A device published a held value under its old topic and its new one, and the gateway restarted in between. The move withdrew every repeat since the second message.

**Cause.** The value to compare the refused copy with was only in memory.

**Fix.** At its start the input takes it from the held value in the spool.

**Cost.** None.

**Test.** `test_a_restart_between_the_copies_under_two_topics_keeps_a_moved_hold`

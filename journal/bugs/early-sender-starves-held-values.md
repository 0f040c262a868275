# A fast clock starved held values

**Found by** a model that tested the gateway.

**How it showed.** One logger 20 s ahead stopped its segment's held values, and the campus's finality.

**Cause.** The room for repeats counted readings of future rounds, which cannot drain.

**Fix.** Those no longer count.

**Test.** `tests/e2e/test_holds_through_changes.py`, `test_a_sender_that_is_ahead_leaves_room_for_held_values`

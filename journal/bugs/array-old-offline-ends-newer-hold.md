# An old record in an array ended a newer value's hold

**Found by** a model that tested the inputs.

**How it showed.** After `[{"online": false}, {"t": 21}]` with their times, or a stale `last_seen` in first place, 21 counted in one round.

**Cause.** Such an end has its message's arrival for its time, so ordering the array took it for the newest event.

**Fix.** An end keeps the time that its record states, and goes by that against a stamped value of its array or request.

**Test.** `test_an_old_record_in_an_array_spares_the_newer_hold`

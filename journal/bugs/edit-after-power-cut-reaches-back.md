# An edit after a power cut reached back

**Found by** a model that tested edits.

**How it showed.** The replicas booted after 70 s with no time server. An edit then gave 70 earlier rounds to the next tenant.

**Cause.** Time that the machines were off is a leap in doubt, and an edit went by the time before such a leap.

**Fix.** A cut of an hour and a boot with clocks an hour ahead look the same. The earlier date gives rounds to the next tenant, and the later one to the former.
So an edit of sensors or tags is refused until the leap is settled. A leap that the leader's steady clock has seen is still left out.
**Cost:** with no time server, such edits wait as long as finality does.

**Test.** `test_no_edit_of_sensors_is_dated_by_a_guess_after_a_power_cut`

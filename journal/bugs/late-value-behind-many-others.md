# A late value cannot replace a repeat behind 1,792 others

**Found by** a model.

**How it showed.** After 3,000 values of one held sensor, a timely value for the round after the first did not replace that round's repeat.

**Cause.** `HoldKeeper::bound_repeats` settles a sensor's oldest repeats early, which bounds the memory of the gateway and the collector.

**It is a limit.** No fix was built. A higher bound only moves the limit, and to keep it otherwise the gateway would have to refuse punctual values.
The value gets no success: its write had 400 and `refused:duplicate`, and the round kept one count of the earlier value.

**Test.** `test_a_value_behind_thousands_of_others_is_refused`

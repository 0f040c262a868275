# An old will ended a newer hold

**Found by** a model that tested the connectors.

**How it showed.** At each connection a retained will ended the hold of a value that had come after it.

**Cause.** Retained wills are fetched at each connection, and each was heeded.

**Fix.** A subscription's first message on a topic is the retained one. If that is at QoS 1, equals the last that was seen, and the broker has lost nothing since, it is passed over: a second death would also have been queued.

**Left.** A will at QoS 0 is not queued. A device that stayed alive and one that died again during the absence then give the same bytes, and the hold ends.

**Test.** `test_an_old_will_spares_a_newer_hold`, `test_a_second_death_during_an_absence_ends_the_hold`

**Later.** Part of what this entry leaves open could be decided after all. See `../copies-and-doubts.md`.

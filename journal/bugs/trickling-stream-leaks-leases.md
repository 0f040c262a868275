# A stream with pauses took leases without end

**Found by** a model that tested the core.

**How it showed.** The collector grew by 1.1 kB for each reading of `grove send -`.

**Cause.** A pause within a round splits a segment's lane in two, and over 8 lanes were merged again. With 9 bursts a round that never ended, and the collector remembers each lease. A goodbye would not help, since a released lease is remembered for a day.

**Fix.** Each time that a merge is undone by a split, the segment may keep twice as many lanes, so the lanes settle. The limit stops rising near 4,096 connections in all.

**Cost.** More connections for such a stream.

**The script still fails,** with 211 bytes a reading against 200, on one step of 4 MB after 90 s. Run for 15 minutes, the collector went from 10 to 24 MB
in the first 7, and to 26 MB in the other 8: 12 bytes a reading. The step has the size of one block of `Folds`, which are bounded. That was not proven.

**Test.** `test_it_stops_taking_new_leases`

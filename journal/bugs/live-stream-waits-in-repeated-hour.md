# One doubtful row held up a live stream for the repeated hour

**Found by** a model that tested the fix for streams in that hour, which had made it.

**How it showed.** A sensor's first row came in the second showing. All later rows of all sensors waited, and no round of the campus became final.

**Cause.** Any row that the clock could not settle began the wait for the end of the hour. That suits a backlog, whose later rows are at hand.

**Fix.** A stream that has had a timely row refuses such a row alone.

A stream whose rows were all over 20 minutes old still waited, and one 15 minutes behind lost its second showing. So a stream that has kept one lag for
20 minutes is now judged by the clock less that lag.

**Left.** A stream of old rows with no steady lag waits, since it looks like a backlog: one that has just begun, or comes in bursts over 10 minutes apart.
After 01:45 and 02:30, the next row 02:00 shows that 02:30 was the first, and 02:45 and 03:00 leave it open. Only its later rows can place those of the hour. To give up after a time would refuse up to two hours of readings that the wait saves.

**Test.** `test_a_live_stream_does_not_wait_for_the_hour_to_pass`, and for the wait `test_a_stream_of_old_rows_waits_until_the_repeated_hour_has_passed`

# One doubtful row held up a live stream for the repeated hour

**Found by** a model that tested the fix for streams in that hour, which had made it.

**How it showed.** A sensor's first row came in the second showing. All later rows of all sensors waited, and no round of the campus became final.

**Cause.** Any row that the clock could not settle began the wait for the end of the hour. That suits a backlog, whose later rows are at hand.

**Fix.** A stream that has had a timely row refuses such a row alone.

**Cost.** A live logger whose clock is over 2 minutes ahead, or whose rows are over 10 minutes old, loses its second showing unless it gives offsets.

**Left.** A stream whose rows have all been over 20 minutes old still waits.

**Test.** `test_a_live_stream_does_not_wait_for_the_hour_to_pass`

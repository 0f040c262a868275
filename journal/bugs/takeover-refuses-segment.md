# A takeover refused a segment that was out of reach

**Found by** a model that tested histories of requests.

**How it showed.** All its MQTT readings were refused for good.

**Cause.** After 10 s the successor served without the segment, and refused its readings.

**Fix.** It passes since [one estate and parking](../one-estate.md).

**Test.** `test_a_successor_keeps_the_readings_of_a_segment_that_is_out_of_reach`

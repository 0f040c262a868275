# The Python client: what the pages lacked, and where its time goes

The sender described here has since been [replaced by the C++ one](one-source.md).

## Written from the pages

The sending side was written from docs/dev/protocol.md and the pages that it links, without the C++ sources.

| what they lacked | how it was settled |
| --- | --- |
| The numbered campus, which alone has the sensors' ids after an edit. The page pointed at a source file. | From the bytes of three campuses, one of them edited. One guess was wrong: a run of count 0 still has its `first`. Two tests caught it. |
| What a first Hello offers, before the clock is known; how long a gap needs a Hello. | Round 0, and more than `window`. Tested with gaps up to 4 million rounds. |
| What to send for a sensor whose run starts past the frontier; what a Welcome without runs settles. | Its readings as usual; nothing. Both are tested. |
| What `network_namespace` names. | A file in `/run/netns`. Tested with kernel links. |

The protocol page now has all four.

A relay takes 160 ms of silence after a ping for a failure, and Python programs sleep and block freely. So the client has a
thread, where the C++ one is polled by its caller.

## Sending

`bench/python/rates.py --readings 3000000`: 2,400 sensors on 27 segments, with every verdict awaited. The two versions ran at
the same time on a 32-core machine with a load average over 100, so the ratios mean more than the rates. Each cell has two runs.

| thousand readings/s | table of values (a9d5ab4) | arithmetic, and resting |
| --- | --- | --- |
| floats at the resolution | 575, 710 | 1,043, 1,202 |
| the same by name | 375, 521 | 978, 1,323 |
| text | 403, 521 | 952, 766 |
| 1% missing | 539, 508 | 1,219, 1,138 |
| Decimals | 451, 324 | 512, 936 |
| floats that never repeat | 288, 217 | 1,451, 880 |

The first version remembered each value's bits in a dictionary, so that a row was packed with no Python code for each reading.
The guess was that nothing could beat that. A profile showed 1 µs a reading inside the look-ups, probably misses of the
processor's cache, and another quarter of the time waiting for the network thread, which made a frame of every round.

Now one comprehension converts a row in floating point. Values within 0.0005 of a step from a tie, on an error code, out of
range, or of a metric more than 2^36 steps from zero go to exact fractions. The thread rests 8 times as long as it worked, up
to 20 ms, so frames grow with the load. The two changes were not measured apart.

With 24,000 sensors in one sender the second version gave 332,000 to 796,000 readings/s, and attached in 2.5 s.

## Reading

Pages were the slowest interface: 82,000 rows/s, against 266,000 for the stream of the same rows. The replica took 21 ms for
10,000 rows and Python 64 to 112 ms. Smaller pages were slower: 56,000 rows/s at 500 rows. So a page is now fetched as JSON
lines and parsed 100 rows at a time.

| thousand rows for each second of the client's processor time, three runs | |
| --- | --- |
| a page as one document | 107, 90, 142 |
| 100 rows at a time | 208, 205, 194 |

# Sending files and streams

## Speed

The target is 5 million readings a second from a file, verdicts included. A file is read twice: the first pass finds its
sensors, its order and every mistake that would stop it, so that nothing is half sent. The second runs on its own thread.

All figures are for 24 million readings on a campus of 24,000 sensors and 500 relays, with three replicas, on one 32-core
AMD EPYC that other work kept at a load average of 32 to 65. They are noisy, and low.

| version | seconds | million readings/s |
| --- | --- | --- |
| first (32 batches queued, cells split a byte at a time) | 6.01 | 4.0 |
| 128 batches queued | 5.20, under `perf` | 4.6 |
| and cells split a word at a time, with the row's helpers inlined | 3.41, 3.93, 4.17 | 7.0, 6.1, 5.8 |

The first guess was that parsing set the pace. The profile showed the parsing thread half idle, and a third of the time in
the kernel and OpenSSL: each turn of the loop sends a message on every segment's connection, and a turn held only about
14 rounds. A longer queue makes the turns larger. After that the first pass was the largest serial part. Alone, it took
0.91 to 1.43 s before the last change and 0.70 to 0.81 s after it. Opening the connections costs about 0.8 s more, whatever
the file's size.

`bench/send/send_rate.py CAMPUS` repeats the last row. With 2,000 sensors on 22 segments it gave 6.1 to 7.2 million. A
file of only 8 sensors reached 1.9 million readings a second, which is 240,000 rounds a second, with the sender idle for
half of the time.

The CSV reader is the project's own. fast-cpp-csv-parser fixes the columns and the separator at compile time, and neither
is known here until the header has been found. It was not timed.

## A stream that pauses within a round

A source submits whole rounds, and a sensor without a reading skips the round for good. When the input pauses, its writer
may be waiting for a verdict, or may have more rows for that round.

| option | why not |
| --- | --- |
| Wait for the next round's first row | Someone who types a row never gets an answer. |
| Submit after a pause | A slow writer's remaining rows are refused as late, and readings cannot be taken again. |
| A source for each sensor | 24,000 connections, for a case that most streams never meet. |

Only the fourth was built: after 250 ms, a segment's sensors that have a reading move to a new source, and the others to
another, which can still report. Past eight sources, a segment's are merged again at the next round. A stream of
2,000 sensors with 2% random skips, sensors that joined late and a pause within every third round had all 69,073 readings
saved and counted.

## Times from before the deployment

An export from 2016 has no round on a clock that began today. Shifting it to round 0 at the default 25 ms would put 24,000
rounds between rows 10 minutes apart, use up four months of future rounds, and refuse everything after a gap of five days
as beyond the horizon. So when the deployment's rounds are plainly not meant for the file, its own step becomes one round.
A public export of 4,000 rows from one house (Candanedo, Feldheim and Deramaix, 2017) then fills 16,059 rounds, and all
72,000 readings came back exact.

# The clients on inputs that nobody had tuned to

## The problem

The clients had been timed only on whole rounds of 24,000 sensors. `bench/send/shapes.py` now gives `grove send` and the Python client other shapes, on a campus of 2,000 sensors in
20 segments with one replica. These figures are from one run with `--readings 1000000`, at a load average of about 190. Only the processor times can be believed.

| input | ns of the sender's processor time for a reading | |
| --- | --- | --- |
| `grove send`: one reading; one round | | 0.17 s and 0.20 s in all |
| rows by round, piped, by time, or in columns | 266 to 290 | |
| quoted cells; values of 17 digits; one sensor; in °F | 425; 411; 534; 918 | |
| local times of two sensors | 1,248 | |
| a file sorted by sensor; a file for each of 200 sensors | 1,500; 1,833 | |
| ten sensors in every 900th round | 17,000 | 2,000 readings/s, and nearly idle |
| Python: arrays of floats or integers; by name; a pandas Series | 25 to 35; 126; 458 | |
| Python: one sensor; 3 of 2,000 sensors in each round | 13,000; 40,000 | 35,000 and 3,400 rounds/s |
| Python: one sensor, waiting for each verdict | | 5.7 ms a round |
| C++ (`client_bench`): 2,000 sensors, as rows and with `add` | 6 to 10; 20 | |
| C++: 200 segments of two sensors; one sensor | 65 to 100; 180 to 230 | |

## What changed

Exports of a building's history mostly have a file for each sensor, or are sorted by sensor, and those were five to seven times as dear as the usual form. Each of their rows has a new time, which
took about 450 ns to parse in each of two passes. Sorting then looked each row up twice in a tree.

A time that differs from the last one only in the digits of its time of day now costs a comparison and those digits, unless the zone's offset changes on that day. That holds for every
form of date, since the date's text is only compared. A test reads 24,000 times both ways, in zones that change at 02:00, at midnight and by half an hour. The sort now counts in a hash table.

| ns for a reading, two runs in turn | before | after |
| --- | --- | --- |
| sorted by sensor | 1,334 and 1,765 | 508 and 457 |
| a file for each sensor | 1,526 and 1,938 | 506 and 402 |
| local times, which are not sorted, so this is the parser's own gain | 1,301 and 1,381 | 546 and 443 |

Daily rows, and times with AM or PM, are parsed in full as before.

## What stays

**Gaps of over 256 rounds** are by far the largest gap, at one trip to the log each: 5 ms here. A year of quarter hours on a campus with rounds of a second takes three minutes.
[The Hello that skips a gap](long-gaps.md) brings a new grant, and the rows after it need that grant, so two gaps cannot be on their way together. To skip without one needs a new
command in the log, which changes the stored format. Sending longer gaps as empty rounds was not built either. Each costs a record for each series on every link and in the log, so it gains nothing
on a thin link. And the ledger trusts empty rounds more than a skip, so it could [close rounds too early](bugs/wrong-clock-closes-rounds.md).

A Python call costs about 60 ns for each of the sender's sensors, however few have a value. That is far from limiting any live campus.

## The other rates under the promise

| fault | today |
| --- | --- |
| a crowd on a thin segment | It shows. Of 48 sources on 0.1 Mbit/s, 11 had a verdict after 11 s and 44 after 25 s. The test got 12 of 40 rounds a second, where it asks for 32. |
| fairness and backlogs | Of about 280 seeds of the flow simulator, 11 drain a backlog too slowly, 3 have a fairness of 0.81 to 0.88 for 0.90, 2 hold others up by 5 to 11% too long, and 1 waits too long after a burst. The seeds that the expected failures named for the first and third had come to pass, so they now name 11 and 229. |
| victims of a repair | 4 of the first 10 seeds of the repair simulator wait too long, up to 3.7 s. |
| [a slow link that passes for whole](bugs/slow-link-passed-for-whole.md) | It did not show in 12 runs of its test, three at a time at a load average of 120 to 350. It has been seen once, so no expected failure can hold it. |

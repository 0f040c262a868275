# A stream's first early time counts in another round than a file's

**Found by** a model that tested files and clients. No rule can place it as a file would, so it stays in the round of its own time.

**How it shows.** With hourly rounds, a logger's first row at 00:59:58 counts in the round of 00:00. In a file with its later rows it counts in that of 01:00.

**Why no fix is possible.** Take a stream that has written this one row and pauses. If rows at 02:00:01 and 02:59:59 follow, the file puts it at 01:00.
If rows at 01:20 and 02:35 follow, the file leaves it at 00:00. The stream has seen the same bytes in both cases, so either round differs from one file.
That leaves four ways out, and each is worse:

| way | why not |
| --- | --- |
| Wait for later rows. | A live logger's come an hour later, when the round may be final. A writer that awaits each verdict would wait for ever. |
| Refuse the row, or stop. | Its time is valid, and the round that holds it is where a gateway or a client counts it. With rounds of up to 20 s, a quarter of all live streams begin with such a time. |
| Always give the leeway. | That was [a bug](leeway-without-bunching.md): scattered times counted in the next hour or month. |
| Never give it. | A file's daily rows would change their day with the clocks, and a logger's rows would share rounds and be refused. |

So the reading counts once, in the round that holds its time, and a note says when later times are treated otherwise.
A file that is sent afterwards [keeps that round](growing-export-counts-a-row-twice.md).

**Test.** `test_a_stream_gives_its_first_early_times_the_leeway`. `../what-is-not-understood.md` has the present rule.

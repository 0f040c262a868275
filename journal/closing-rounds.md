# Who may close a round

**Problem.** Rounds closed on senders that had done nothing wrong. Models showed four ways, each with default settings and no fault:

| input | what was lost |
| --- | --- |
| Two buildings upload one after the other, again and again. | From the second time on, every row of the second building was `refused:late`. |
| History comes in one file for each building and day. | 144 of 576 readings, with exit 0. |
| The largest sender mistypes one round number. | The others used up their grace, and their timely rows were late. |
| `--replay` of half the sensors, on a campus that goes by the clock. | Nothing, but it never became final. A bare replay of most sensors did, unasked. |

Two causes lie behind them. A goodbye ended the wait for its sensors at once. And the ledger could not be told that a source is a replay, so it guessed.

## A goodbye

| option | verdict |
| --- | --- |
| Every goodbye leaves its sensors awaited. | Not built. Replays of bare rounds are documented to become final at once, and the tutorial, the benchmarks and most tests are such replays. |
| Only a dated sender's does. | Not enough. A program that computes round numbers from the clock loses its uploads in the same way. |
| A dated sender's does, and anybody's on a campus that goes by the clock, unless it is a stated replay. | Chosen. |

Keeping the flag `expected` was one line, and it was wrong in three ways. I found these by reading `grace.cpp`, and each has a case in `grace_test.cpp`.

- Sensors that had left counted as cut off, and no grace runs while most are. So a campus of uploaders would never have become final.
- Grace runs from when *most* sensors pass a round. If those that have left are among the voters, a lone uploader never gets a majority. If they drop out as they
  expire, the median moves and starts a new grace each time. So their grace runs from when the *present* passes the round.
- Two cron jobs end a second apart. The one that ended earlier then uses up its grace for that last round, is no longer awaited, and loses its whole next upload if the other
  comes first. That is the original bug again, for every interval over a minute.

For the last I weighed three rules. Awaiting such sensors for ever costs every round a grace once a building is gone. Awaiting them anew when the next sender attaches costs each
upload a grace for a day, until the lease is forgotten. I chose to *excuse* them: if their goodbye is at most two graces old and nobody is connected, they give up only the rounds that are due.
A sensor that misses a whole upload is dropped after one grace, as before.

Trials on real processes then found three more ways to lose a whole upload, and one limit.

- The goodbye's age was taken when the decision fell, so a collector that was down meanwhile dropped the building. It is now also measured against the last goodbye.
- An edit of a metric gave the sensors new ids that nobody awaited, and the first to upload closed the others' rounds. The new id now inherits the wait.
- The guard in `grove apply` looked only at ids that had had a lease. So it missed a second edit between uploads, and the sensors whose history had not come yet.
- An excused building's rows for the rounds in between are late: 1 to 3 of about 20 rows, with uploads 1.5 s apart and rounds of a second. Keeping those rounds open would leave the end of
  the last upload provisional for ever. The manual says to end all uploads at the same time.

## History

The plan was that `grove send` stops whenever a file of history lacks some sensors. That would have stopped every import of a part of a campus, which worked. But a grace is no
protection either, since a large file takes longer than a minute. So rounds from before the deployment began have no deadline while dated rows are being sent for them. The boundary is a fact
that the ledger already has, and no threshold.

That leaves one way to close others' history: a run that goes on into live rounds. `grove send` stops there, and `--close-history` goes on. It does not ask the collector how far the others have come, since a
sender may have only its segment's key. So it also stops when their history is in fact complete, which costs a flag once.

Several files are merged in memory, up to the 50 million readings that one unsorted file may have. A merge of open files would need a parser with tables of the campus's size for each of perhaps thousands.

## Replays

The flag travels in the Hello, and the ledger keeps the sensors whose last source set it. Two of my first choices failed existing tests, and the tests were right.
I had let a stated replay of any size carry finality on every campus, but one far row of one sensor must not become the newest result of a lab. It now does so only where the campus goes by the clock.
And I had dropped `skip_to` as a statement, which the manual promises. It states a replay again, with the power that it had: for a far round, from a program with most sensors.

The proposed rule for the stray number was that bare rounds count as the clock's from the first one that is near it. On a new campus round 0 is near the clock, so that would have ended every
unstated replay, the tutorial's too. Instead the ledger keeps the last two rounds that have a reading. While a gap parts them and the last is ahead of the clock, grace goes by the one before.

## Rows from before a new unit

A real fix needs a lease on the retired id, which must end at the edit's round, and a parser for each former metric in every client. It was not built, and
[the earlier note](bugs/rows-before-a-new-unit-are-refused.md) has the other options. `grove apply` now tries the edit on a copy of the ledger, and stops if a sender of dated rows would lose rounds.

## Earlier senders

Relays served six versions of the sources' protocol. They now serve one. A refusal by a Welcome would have been shown best by old programs, but it ends a binding sender's readings as `not_allowed`.
So the relay sends a text and closes, which touches no lease. A program of 0.9.0 cannot print a relay's text, and says that the relay broke the protocol. The relay's log has the reason.

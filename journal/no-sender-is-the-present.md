# No sender is the present

**Problem.** Five known issues had one cause. A round was credible within a minute of the clock, or of another credible round, so one early row moved the
present. Finality, completeness, edits, grace and the start of a new lease all go by that. The chain was there for replays, and the ledger could not tell
those from a fast clock.

| option | verdict |
| --- | --- |
| Cap each user of the present by the clock | Not built. Five caps, and each needs its own exception for replays. |
| Let finality follow the clock behind an early row | Not built. With nobody awaited, it refuses every upload that trails the clock. |
| On a campus that goes by the clock, the present ends a second past it, unless most sensors replay | Chosen. |

An early reading joins the present when its time comes. Strays are now noted by the round, since a frame of skips with one reading at its end would otherwise
draw finality along with the clock.

A source says that it is dated by a last time with no first in its Hello. A new flag would make a relay of 0.8.0 close the connection. Dated sensors are no
part of a replay's majority, so a wide row with a wrong time closes nothing either.

Other senders show it by keeping the clock's pace at any distance behind it. My first rule trusted any match after 3 s. Three seeds of the simulator then dated
an edit by a leader whose clock was many minutes ahead. A match under 10 s now counts only within a minute of the clock.

## Rows from before an edit

With edits dated by the clock, every uploader would have lost its rows from before one.

| option | verdict |
| --- | --- |
| The sender claims the retired id too | Not built. Released senders cannot, and the old segment or its key may be gone. |
| The new id stands in | Not built. The rows would count for the next tenant. |
| The new id starts where the old one stood, and the grant tells the relay the series of each round | Chosen. No source changes. |

It needs one metric, since the sender has turned values into steps. I first left such rows refused after a change of metric, and a tester showed that
uploaders had lost nothing before. Now the new id stands in for them if only the range, resolution or statistics change. Testers also showed that a tolerance of one
round took an import of hours for live, so that is now at most a third of the time that has passed.

## Cases that look alike

- Rounds 0 and then 300, as bare numbers from most sensors, are a replay with a gap or a mistyped round. Replays must become final, so they pass for one.
- Bare numbers behind the clock are a replay until two uploads have kept its pace. Before any reading, an edit may be the preparation of an import.

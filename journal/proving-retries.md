# Proving a retry

## The problem

A filled cell says only that some reading is there. To answer a retry with success, the gateway must know that it is the same
reading. It kept a digest of 5 bytes for each of its last 50,000 readings. On a campus of 24,000 sensors at 40 rounds/s that is
50 ms, so a sender that lost an answer got 400 for readings that were saved. The digests also took several times the room of
the readings themselves in the spool's log.

## Options

Sizes are for two minutes at a million readings/s, and are computed.

| option | memory | proves | verdict |
| --- | --- | --- | --- |
| a digest for each reading, for longer | 600 MB | any retry | too large |
| keep the answered readings | 90 MB and up | the value, but not the time within the round | changes verdicts, and is large |
| a digest for each run of a sensor | 18 MB at 40 rounds a post, 720 MB at one | a retry of whole runs | large for the commonest post |
| a digest of the request's bytes | 8 bytes a post | only the same bytes | a sender such as Telegraf adds newer lines to a short batch |
| **the sum of a batch's digests** | 8 bytes a post | all of a batch, in any order, among any new readings | chosen |

Only the first and the last were built.

## The choice

The gateway adds up the digests of what a batch finds in filled cells, and looks the sum up. A batch's own sum covers what it
added and what it proved, so a retry that grows each time is proven each time. One different value changes the sum. The mixer
is not linear, so two swapped values do too.

Sums stay for 150 s, or for a million batches if that is sooner: two minutes at 8,000 posts/s. At most two million are held.

Single digests stay for the last 50,000 readings, because a broker redelivers in other groups than it delivered. They are stored
only up to 50,000 a second. What this gives up: after a restart under a higher load, a part of a batch, sent alone, is answered
as a duplicate that is not proven. It counts once either way. [line-protocol-speed.md](line-protocol-speed.md) has the gain.

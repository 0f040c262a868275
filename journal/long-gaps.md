# Skipping a long gap in the rounds

**Problem.** A source skips a gap of over 256 rounds with a Hello, which raises its frontier. It could send that only once all
earlier readings had verdicts, so each gap cost two round trips. Seed 1045 of the simulator then fell under the rate that the
test demands: on a chain of twelve 50 kbit/s links, with a gap after every 40 rounds, it saved 3,905 readings in 10 s against
3,946. A change to timers had merely moved it there. The slowness was old and known.

**Options.**

1. *A partial that skips the whole gap.* Not built. A partial stays within one block, and the log's format would change.
2. *A new command in the log.* Not built, for the second reason.
3. *Send the Hello right behind the readings, and let the leader hold it until they are in.* Built. The log gets two ordinary
   attaches: one that skips the gap, and the Hello as it was made, whose answer names every late round since its start.
   With only the first, a source would have taken rounds that closed without it for saved.

Seed 1045 went from unfinished at 95 s, with 36 of its 37 gaps behind it, to finished at 78 s.

**What failed.** At first 10 of 1,932 seeds hung for good. Readings that crossed a new epoch were dropped by the relay, and
the leader waited for them. The relay now passes a gap on only if it has itself taken every round before it.

# A benchmark that tells the truth about a portfolio

**Problem.** The portfolio's waits were mostly the scheduler's: the leader's loop waited for a core longer than it ran. The benchmark could not show the loop's pauses, round trips or loss.
Its last second held the slowest 1% of a short run, because every slow logger flushed and every lease closed at the stop.

## What was chosen

- **Cores.** `--replica-cores` sets the affinity that children inherit, so a replica that a fault restarts keeps its cores. The load now counts its workers by the cores that it may use, and not by the machine's.
  Runs under `taskset` therefore have fewer workers than before, and should be compared only with runs of this code.
- **Turns.** The loop keeps its longest turn in each of the last 20 seconds. One maximum since the start would show only the first survey, and a maximum that a read resets would suit only one reader.
- **Wide links** are imitated by the relays. The kernel here has no `netem`, and 5,000 queues would need root.
  - Holding both directions at the dialler was the first idea. The listener would then see a short round trip, and lose patience sooner than on a real link.
  - A header with each write's due time would tell both ends of a loss. It changes the bytes on the link, and replicas would have to strip it.
  - So each receiver holds its own input, and losses are a hash of the link and the packet's place in the stream. Both ends then know of a loss, as they do from TCP's gauges. They disagree when two writes are read as one, which only shifts a delay.
  - There is no congestion window. At 600 ms and 2% loss TCP carries about 0.16 Mbit/s, so full speed on wide links is overstated.
- **The troubled load** kills the leader once for each minute, up to three times. Three kills in a run of one minute would put a tenth of the readings behind an election.
- **Loggers run on** for up to 3 s after the measured time.

## What went wrong

The first edit fell into the same second as the leader's death, and that run had two resets. An edit alone had none. Edits now begin after 90 s, so that each figure has one cause.

The load's gateways have one host, so a crashed one is back at once. The takeover's 2 to 5 s are missing from the troubled p99.

## CI's time

clang-tidy took 28 of CI's 40 minutes, mostly for matching in system headers. Version 22 skips those: two typical files took 8 and 12 s, against 30 and 54 s. Joining files for the linter was the other
idea, and fails on names in anonymous namespaces.

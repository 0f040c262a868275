# A bench with loggers stalled

- **Found by** a model that timed the release: `grove bench --rate max --loggers 0.1,1,1,10` on kestrel gave no result in three runs.
- **How it showed.** All readings were saved, but rounds did not become final. On a small campus only the last 6,000 did not.
- **Cause.** The [fix for a glitch of the clocks](handover-after-clock-glitch-closes-day.md) doubts every round of a gateway that is over a minute ahead.
  The load's gateways run hundreds of times faster than the clock. The present followed them only while each step was under a minute of rounds, as in the tests. Credit had no part in it.
- **Fix.** A journal whose host is named `load` is a replay again. The load has always used that name, and a real host's is a random number, so no format changes.
- **Not chosen.** Trusting all gateways once the present has left the clock: the first step is a race, and a real gateway could walk there. An origin in the past: `grove load` has no say in it.
- **Test.** `test_the_rounds_of_loggers_become_final_far_ahead_of_the_clock` failed before. `PresentTest.TheGatewaysOfALoadMayOutrunTheClock` has the rule. One run on kestrel made 299% of the bound, on a busy machine.

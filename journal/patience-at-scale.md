# Repairs and resets with no fault

**Problem.** With 12,000 relays the campus reset with no fault, and fell to 0 to 8% of its bound. We took the barrier's deadline for the
cause. It was one of six. The figures are from `grove-sim-portfolio`, one seed each, unless they say otherwise.

| cause | change | before | with it |
| --- | --- | --- | --- |
| A link learnt its round trip only from answers that were in time, so a far one never did. Its bytes in flight also passed for a queue. | Patience, the link's window and its gauge use the kernel's least round trip. | 16 repairs in a calm 30 s, links taken for slow, a wait of 17.7 s | none; 1.8 s |
| Whoever was owed an ack probed every 35 ms, so each delay made more work. One of thousands of links always missed 60 ms. | An answer may take a round's period, up to 1 s. | 4,992 bytes a second for each segment; 2 repairs when processors fill up | 1,748; none |
| The barrier's deadline came from the links' rate, and ended in a reset. | It stretches with load, and ends in an answer: see [refusals.md](refusals.md). | 3 resets in two runs with a city killed behind a slow disk, and 1 with the two rows above | none in four runs |
| The leader answered only while no partial waited for the log, and that queue was no sign of load. | It waits only for partials from before the orders. The queue counts as overload. | read from the code | a unit test |
| A leader that paused for 300 ms was replaced, which resets. | 5 µs a sensor, up to the period and 1 s. | A fifth of the portfolio on 4 real cores: 2 elections in 40 s | not measured by itself |
| Each binding lease is held against all others, and 156 went into one entry. | An entry takes fewer as the leases grow. | 1 repair while 9,500 attach, on real processes | not measured again |

Timing pings was the other way to learn a round trip. Any byte counts as an answer, so those samples run low, and the first probe has none
to go by. The kernel knows from the handshake on. It cannot see past a proxy that ends TCP, as on some satellite links: there only the round's second helps.

**The price.** With rounds of a second, a silent parent is missed after 1.4 s, and not 0.1 s.

**Real processes,** at the highest rate, one run each. Others' work held the load average at 25 to 200, so the rates say little.

| campus | 0.7.0 | now |
| --- | --- | --- |
| a fifth, on 4 cores | 6 epochs and 2 resets in 30 s; 81% of the bound at a load average of about 25 | no epoch; 61% at 110 |
| full size, 40 s | 0 to 8% with resets, from the design's review | no epoch; 21%, with level waits |
| 200,000 series at 2 rounds/s, on 3 cores | no end within 300 s: resets for lack of verdicts | 220 rounds, none wrong; one election, before its timeout was changed |

## The allowance

It was capped at 2.5 million records: 16 rounds at 200,000 series. Holds and deadlines follow the allowance's time, so they shrank with it.
A cap by the busiest relay's series would have gained only threefold. Now the cap allows 128 rounds up to 200,000 series, and the limits
on memory grow with a node's series. Its gain in rate was not measured.

# A hub took a site's uplink as its control parent, and the survey never ended

**Found by** the full portfolio, of which one start ended with "only 7719 of 9500 sources could attach". All that were missing had one city as their only way up.

**How it showed.** A quarter of the campus got no answers, and the leader logged nothing, since it logs an epoch only when it gives orders. In another run a survey lasted exactly its patience of 30 s, and a reset followed.
An earlier run that never ended was cut off unchecked. This fault fits it, because all gateways report at the end of a load as they do at its start, but that is *inferred*.

**Cause.** The city was short of a processor for a second or two, so its core gave up on it for that survey. The first to ask it when it woke was a building that also has a link of 0.128 Mbit/s to a second city.
A relay takes the first that asks. So the reports of 1,800 gateways, each repeated every 2 s, went over that link, and the city's echo waited behind them. Bytes kept arriving, so nobody was silent.
The simulator shows the choice of parent. The queue itself was not looked at: it follows from the numbers, and from what the fix did.

**Fix.** A relay with 32 links or more hangs up on a survey that would move it, if another way up works and is 16 times as fast. The neighbour then stops waiting, and the next survey comes over the fast link too.
After 3 s it takes whoever asks. A closed link is a fault that every simulator already covers, whereas declining the survey would have given an orphan a new state.

The portfolio at a scale of 0.3 was started with its largest city stopped three times, for 1.6 to 3 s each. The machine was busy.

| | seconds from the last stop until all gateways were attached |
| --- | --- |
| before | never (the benchmark gave up), 8.3, 36, 23 and 1.2 |
| after | 2.1, 1.1, 0.0, 2.6 and 1.8 |

**Cost.** The building loses that link for up to half a second. A hub whose fast neighbours are all cut off themselves is without control for 3 s more.

**Not mended.**

- A hub that has only a thin way left still queues every repeated report on it. Relays should drop those when their way up is full.
- A hub cannot see that a site's fast link leads on to a thin one.
- The fix was not run at full size.

**Wrong guesses.** I suspected the benchmark's own ending, thrift, and a link that stays asked for ever. 100 seeds that paused random relays found no survey that hung, because the simulator's sources send no reports and its cities are small.
Its check of the plan also failed with the fix, since the data may rightly cross a site for 0.1 s. So that scenario is not kept.

**Test.** `HubTest` in `tests/mesh/mesh_test.cpp`. It was not run without the fix.

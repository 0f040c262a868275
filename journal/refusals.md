# A refused partial no longer resets the campus

**Problem.** A partial is indivisible, so one repeated cell spoils all that merged with it. The only remedy was a reset. A gateway's
failover will repeat rows as a matter of course, and a barrier that took too long had the same remedy.

| option | outcome |
| --- | --- |
| Refuse it all the way down to its sources | Not built. A core's partial has a third of the campus, so that is a reset by another name. |
| The leader names the culprit, and relays take its part out | Not built. Relays keep only sums, and extremes cannot be taken out. |
| Each relay tries once more alone, and then refuses its inputs | Built. Every child already keeps what has no ack. Only the culprit's path is taken apart. |

The culprit's siblings at each level send those rounds once more, and wait one round trip to the log for each level above them. Only the
sources at its own relay need a new grant. A refusal names rounds, since an input may have left in several partials, of which some committed.

With that, the barrier can be given up. Relays that wait for each other are answered after a time, and a mistake costs refusals.

**Checks.** `sim_without_barrier` resends at once, and holds every promise over 1,000 seeds. The locality simulator
had caught a broken barrier by the reset, and now also fails on any refusal. No run on real processes is known to have had a refusal.

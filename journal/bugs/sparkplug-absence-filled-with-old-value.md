# An absence was filled with a Sparkplug value that the node had replaced

**Found by** a model that tested the connectors.

**How it showed.** A node at QoS 0 changed from 20 to 30 while the gateway was stopped for 12 s. All of those rounds became final with 20.

**Cause.** The lost birth ended the holds when the node was next heard, and not where the gateway had stopped hearing.

**Fix.** At each connection the gateway notes each held value and where its repeats end. If the birth did not outlast the absence and the next has another value, the old one ends there.

**Not chosen.** Ending all such holds where the absence began would leave a gap in every steady sensor at each restart. The metric's own time is only that of its last change, and many nodes give the birth's.

**Cost.** A sensor that has changed counts in no round of the absence. One that has changed and changed back is held throughout, since nothing shows that.

**Test.** `test_an_absence_is_filled_only_with_the_values_that_the_rebirth_still_has`

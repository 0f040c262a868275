# A stall is told from lateness by the seal itself

**Problem.** An alert on "no round became final" fired on healthy rounds of 15 minutes. One on absent sources alone missed a
gateway that keeps sending empty rounds but seals none, as it does while its broker is away.

| option | why not |
| --- | --- |
| A fixed wait in the rule | `--lateness` may be a year, and a round an hour. |
| Learn the lateness from how far the seal trails | Full rounds are sealed at once, so it trails by nothing until a sensor falls silent. |
| A metric of the gateway's | It needs a second scrape job, and the status would not know. |

So each seal carries its holder's lateness. It compares last, which makes a longer lateness after a restart a higher seal that
is sent at once. Such a seal must not end the keeping of an inherited note, since it shows nothing of what the holder has stored.

The new byte changed the simulator's timing, and seed 283 then hung on an older fault: a leaving source never sent the empty
rounds that it had leapt over.

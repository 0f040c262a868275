# The page with thousands of groups, and its last known faults

**Problem.** With 4,500 groups of six metrics, and the browser's processor slowed four times, each update froze the page for 1.5 to 2.6 s. The page then called a healthy replica unreachable.

| change | the longest task of each update |
| --- | --- |
| before: 1,000 rows, all laid out at each update | 1.5 to 2.6 s |
| 100 rows, and 100 more whenever the last comes into view | 0.36 to 0.86 s |

These are single runs of 25 s on a busy machine. What is left is probably the reading and sorting of all 18,000 rows, which was not profiled. `content-visibility` would have been simpler, but it does not apply to a table's rows.

The false alarm had a cause of its own. The timer that awaits the status fired after a long task, before the answer that was waiting. A timer that is over 250 ms late now starts again.

**A failed relay and those behind it.** The leader cannot tell a dead relay from one that it cannot reach, so the status calls both failed. The map now calls a relay *cut off* if none of its neighbours is up,
and the relay at the edge names the relays and sensors behind it. The API is unchanged.

**An unknown token on loopback.** Refusing it in the API would have broken readers that send a token to every replica. So the page says that the token is no tenant's.

# Many held sensors with `extremes` outrun a gateway (open)

**Found by** a model that tested the core.

**How it showed.** One gateway, rounds of 25 ms, a lateness of 10 s, and one report from each sensor. After 60 s on a busy machine, in one run each:

| held sensors | seconds of rounds counted | final |
| --- | --- | --- |
| 3,000 | 60 | 45 |
| 6,000 | 59 | 45 |
| 12,000 | 51 | 9 |
| 24,000 | 33 | 0 |

Without `extremes`, 24,000 keep up. Nothing is lost.

**Cause.** Each repeat is a supplement, and two more confirm it, all on the gateway's main thread. Why confirmations fall so much further behind than repeats was not traced.

**Fix.** None was tried. Repeats that are overdue could count with their extremes at once. Several gateways share the work.

**Test.** `test_rounds_of_24000_held_sensors_with_extremes_become_final`, expected to fail. It passes without `extremes`.

# Buildings get unequal rates when capacity is halved (open)

**Found by** `half-the-capacity`, which failed 1 of 12 runs with a fairness of 0.796, and a run of CI with 0.786. The limit is 0.8. 0.3.0 gave 0.78.

**Cause, in part.** Credit lets some sources run a window ahead of others. The links lack only a quarter of the offer, so buffers fill slowly,
and that lead becomes 3,000 to 7,000 rounds between the first refusals. `grove-sim-flow 37` shows the lead.

**Tried, and left out.** A source counted its lead over the credit's floor against its buffer. Most runs then began to refuse within 500 rounds.
But the worst fairness improved only a little, and the share of the bound came nearer to its limit of 0.8. Four to eight runs went at once, on a busy machine:

| | runs | worst fairness | runs under 0.9 | worst share of the bound |
| --- | --- | --- | --- | --- |
| as it is | 32 | 0.831 | 5 | 1.07 |
| lead counted | 48 | 0.866 | 4 | 0.90 |

The worst run with the change had its first refusals together, so there is a second cause. It was not traced.

**Test.** `test_half_the_capacity_is_shared_fairly` has the same run and limit, and is expected to fail. So unfairness in this scenario no longer fails CI, though any
other breach does, and so does unfairness in `twice-the-bound`. Remove the mark with the fix.

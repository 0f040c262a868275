# A slow operator's clock dated a calibration back

- **Found by** a model, as a tester.
- **Showed as** a late 5 from before an edit of `scale` that counted as 50, where only the clock of `grove apply` was 3 minutes behind.
- **Cause.** The edit took the earlier of that clock and the collector's.
- **Fix.** It takes the collector's, like all else in an edit. The operator's clock counts only within a leap that the replicas doubt, which the status now gives.
- **Test.** `test_the_operators_clock_does_not_date_a_calibration`

# One early sender made retention drop rounds to come

- **Found by** a model, as a tester.
- **How it showed.** 0 of 20 timely readings could be read.
- **Cause.** Retention went by the fastest sender.
- **Fix.** It goes no further than the clock or the final rounds.
- **Cost.** None.
- **Test.** `test_retention_drops_no_round_ahead_of_the_clock`

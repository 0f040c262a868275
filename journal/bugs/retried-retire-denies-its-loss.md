# A repeated retirement denied its loss

- **Found by** a model, as a tester.
- **How it showed.** It gave up 50 readings, and said that nothing was given up.
- **Cause.** The repeated request found only the next lease.
- **Fix.** The answer includes each named lease that has been retired.
- **Cost.** None.
- **Test.** `test_a_retirement_that_is_sent_again_spares_the_successor`

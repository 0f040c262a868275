# One early sender blanked the metrics

- **Found by** a model, as a tester.
- **How it showed.** Their minute lay 288 s ahead.
- **Cause.** The newest round was that of the fastest sender.
- **Fix.** It passes the clock only with no gateway serving, and with more sensors ahead than on time.
- **Cost.** A walk over the leases for each entry while a sender is ahead.
- **Test.** `test_the_last_minute_is_the_campuss`

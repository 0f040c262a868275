# A new setting shut out earlier senders

- **Found by** a model, as a tester.
- **Showed as** "campus.numbered is damaged" at a sender of 0.7.0, after each of three settings.
- **Cause.** The directory had one file for senders and for the operator, and earlier readers refuse both a later format and trailing bytes.
- **Fix.** `campus.numbered` leaves those settings out, and `campus.whole` has them.
- **Test.** `test_earlier_senders.py`.
